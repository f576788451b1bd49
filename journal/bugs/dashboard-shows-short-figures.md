# The dashboard showed short or old figures as whole

**Found by.** An independent test in a real browser.

**How it showed.** Its list lacked refusals from before a node's restart, and those of orders to no neighbour. Service levels stayed unmarked for 22 s after both recorders had stopped, gave a bucket's edge as the median, and said "no orders" for a mistyped name. A link had no windows while its lead was down, and was "away for planned work" while its node could not start.

**Cause.** Each panel had one source, and did not say when that was old or absent. A link's own poll skipped the supervisor's word on failed starts.

**Fix.** The list joins the nodes' counts with the store's last day, which is read with the levels. Windows fall back on the store, and say so. Levels carry their time, are read again when a recorder's state changes, mark percentiles with `≤`, and tell an unknown name from an idle one.

Asking the store for refusals at each poll would have had it fetch from every node once a second.

**Test.** The last two tests of tests/monitor/test_dashboard.py, `test_typing_an_application_s_name_shows_its_service`, and `test_a_node_that_cannot_start_is_shown_with_the_cause_and_no_restart`.

**Cost.** The store answers one more question in 60 rounds of polls.
