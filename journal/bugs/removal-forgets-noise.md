# A noisy link that was removed and added again served as if it were healthy

**Found by.** Reading `Findings.recalibrated`, and then a run on real processes.

**How it showed.** A link that had lost 0.17 refused a fidelity of 0.9 as `link_noisy`. After `link remove` and `link add` with the
same values, it offered that with a chance of 0.998. Its pairs were poorer than stated until new tests showed the loss again.

**Cause.** A removed link has a stand-in calibration. The lead took that for a new calibrated fidelity, and dropped its findings.
So did a lead that restarted during the removal.

**Fix.** While a link is removed, its findings stay against the calibration that it had. They are compared with the next real one.

**Cost.** After a long removal the link counts as untested, as after a long stop, and is `noisy` until it has new tests.

**Test.** `test_a_noisy_link_is_still_noisy` in tests/virtual/test_links_added_again.py.
