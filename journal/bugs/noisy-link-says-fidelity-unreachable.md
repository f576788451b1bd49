# A noisy link called a fidelity unreachable that its calibration reaches

**Found by.** Model-run testing of admission.

**How it showed.** An order for far too many pairs was told `fidelity_unreachable` while the link was noisy, and `hopeless` otherwise.

**Cause.** The reason became `link_noisy` only if the calibrated link had no objection. If it had another, the noisy link's was given as final.

**Fix.** A final reason is always the calibrated link's, for standing orders too. The chance and the offers are for the link as it is.

**Cost.** None.

**Test.** tests/virtual/test_off_calibration.py.
