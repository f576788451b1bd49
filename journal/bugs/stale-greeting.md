# A paused node misjudges a new connection's deadlines

This bug is open. `tests/virtual/test_stale_greetings.py` has its expected failure.

**Symptom.** Seed 76001651 of `archives` fails as `wrong_period`. A standing order of 3 s was told 0.99 only 1.3 s before its deadline, and failed there.

**Cause.** The client reconnected to a paused node, and its `hello` and order waited 4.5 s in the socket. They were the node's only readings of that client's clock,
so the node put the deadline 4.5 s too late. The first `pong` came just after the request was made.

**What failed.** The audit wants the periods to start early enough to end by the deadline. With the pause added to that bound, every set is in its own period, so promise 1 holds.
But the audit then reports `abandoned`, and rightly, as the order should have been refused. So the audit stays as it was.

**An untried fix.** An order that comes before its connection's first `pong` could wait for that `pong`. That costs a round trip, and needs a rule for clients that answer pings late.
