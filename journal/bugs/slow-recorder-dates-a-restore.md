# A slow recorder dated a restore too early

**Found by.** Reading the code.

**How it showed.** It was not seen in a run. A feed could have had a finished order again as running, after the only store was restored.

**Cause.** The feed's cursor had the recorder's time of the restore, and was compared with times from the nodes' clocks.

**Fix.** It has the latest of those clocks.

**Cost.** None.

**Test.** `test_a_restore_is_dated_by_the_nodes_if_the_recorders_clock_is_slow` in tests/records/test_going_back.py.
