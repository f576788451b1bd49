# A killed station cost a half that was then delivered

**Found by.** Model-run testing of the link.

**How it showed.** The station was killed between a herald and the follower's `Keep`. The order was fulfilled, and the
half reset 245 ms into a hold of 5 s.

**Cause.** As in [late-keep-resets-delivered-half](late-keep-resets-delivered-half.md).

**Fix.** The same. The simulator saves its timers before its answer leaves, so no `Keep` needs repeating after a
restart.

**Cost.** As there.

**Test.** tests/virtual/test_held_qubits.py, `test_a_station_that_dies_after_a_herald_takes_no_delivered_half`.
