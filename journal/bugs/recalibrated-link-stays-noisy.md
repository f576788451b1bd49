# A corrected calibration did not clear the loss

**Found by.** Model-run testing of the link.

**How it showed.** A noisy link's measured fidelity went into the network file, and the parts reloaded 50 ms apart. The
old loss was taken off the new value too.

**Cause.** The lead and the station passed the loss to each other without saying which calibration it was against.

**Fix.** The lead ignores the findings of a station with another calibration (see
[parts-disagree-on-calibration](parts-disagree-on-calibration.md)), and forgets its own when `fidelity` changes. A
change of any other value keeps the loss.

**Cost.** None.

**Test.** tests/virtual/test_new_calibration.py, `test_a_new_fidelity_clears_the_loss_in_any_order_of_reloads`.
