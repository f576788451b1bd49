# A request from the log gave an order a false deadline

**Found by** an independent test of the core, on real processes.

**How it showed.** A node restarted twice while its peer and station were away, and the holder exited in between. A measured order with ten minutes left failed at once, as `deadline`.

**Cause.** The holder's `resume` was recovered from the log with no reading of its clock. The node took its `deadline` for a reading of the node's own.

**Fix.** A node takes no deadline from a request that it has recovered from the log.

**What failed.** We first took deadlines only from clocks that are `known`. That needs a `pong`, so a holder that had just reconnected could no longer restate its deadline, and ten cases of test_lost_time.py failed.
Logging the `resume` without its `deadline` was wrong too, as that field also shows that its client held the order.

The script that showed it resumes by ID while the station is still paused. That now raises `NodeUnreachable`, because a restarted node needs the link's clock or a client to tell the deadline. A copy that resumes again once the station is back gets `fulfilled`.

**Test.** `test_a_resume_from_the_log_does_not_move_the_deadline` in tests/virtual/test_closing_during_catch_up.py.
