# A killed station was never named

**Found by.** Model-run testing of the monitoring.

**How it showed.** Its restart was no event, and its death read "cannot reach the other end or the station".

**Cause.** A node's report had nothing of its station.

**Fix.** It has the station's run, and which channels are silent.

**Cost.** None.

**Test.** `test_a_dead_station_is_named` in tests/virtual/test_true_counts.py.
