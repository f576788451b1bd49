# One application's bases stalled a station's other links

**Found by.** Model-run testing of the guards.

**How it showed.** With over 256 unacknowledged measured orders on one link, each with its own 16 bases, another link of
that process fulfilled 0 of 60 orders.

**Cause.** For each new table of streams the simulator worked out 4,096 cases for every row, behind a cache of 256.

**Fix.** The cases are worked out when a batch is drawn, and a row whose bases are unchanged is not checked again.

**Cost.** None.

**Test.** tests/simulator/test_many_streams.py.

**What else was tried.** Finished rows are still sent. Dropping one would reset the devices' count of its pairs, which
the lead relies on if it must make up lost ones.
