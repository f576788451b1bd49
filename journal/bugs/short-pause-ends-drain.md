# A short pause of the neighbour ended a drain's wait

**Found by.** Model-run testing of the fixes to the operator's tools.

**How it showed.** After a pause of 0.3 s, `restart` went ahead and dropped the neighbour's qubits.

**Cause.** A silent peer was taken to hold nothing.

**Fix.** Its last answer stands until those holds end. One that has yet to answer is given 2 s.

**Cost.** A drain beside a dead neighbour takes 2 s longer.

**Test.** `test_a_pause_of_the_peer_hides_no_hold_and_its_silence_outlasts_none` in tests/virtual/test_far_holds.py.
