# A new calibration changed pairs that were already held

An independent test of the core delivered 200 pairs at a fidelity of 0.99, and then applied a calibration of 0.6. Over a quarter of the held pairs' bits differed, while their handles still said 0.99.

**Cause.** The simulator saves a pair without a fidelity if that is the calibration's, and never saved its rate of decay. A start with another calibration read both from the new one.

**Fix.** The snapshot states the two values that its pairs leave out. A start with other values first writes the old ones into each stored pair.

Letting a held pair decay at the new rate from the change on would be closer to a real memory. It lost, because the bound in the application's handle rests on the old rate, and could then be too high.

**Test.** `test_a_new_calibration_leaves_stored_pairs_as_they_were_made` in tests/simulator/test_recovery.py.
