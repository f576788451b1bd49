# `explain` took two time-outs

**Found by.** Model-run testing of the monitoring.

**How it showed.** With both ends paused, it took 10 s at `--timeout 5`.

**Cause.** It asked the requester's node first, and then the others.

**Fix.** It asks all at once, and drops the other neighbours when the peer is named.

**Cost.** Each neighbour of the requester's node is dialled once.

**Test.** `test_explaining_costs_one_time_out_however_many_are_silent` in tests/monitor/test_unknown.py.
