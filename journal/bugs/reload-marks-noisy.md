# Any reload marked sound links `noisy`

**Found by.** Model-run testing of the monitoring.

**How it showed.** After a reload with no change, links were `noisy` with a loss of 0, and `status` exited 1.

**Cause.** Noise was told by whether two calibrations were the same object.

**Fix.** An end keeps its epoch's loss as a number, which the report and the lead both read.

**Cost.** None.

**Test.** tests/virtual/test_new_calibration.py, `test_a_reload_with_no_change_marks_no_link_noisy`.
