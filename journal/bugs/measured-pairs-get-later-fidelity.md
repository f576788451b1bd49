# Measured pairs were stated with the fidelity of a later time

**Found by.** Model-run testing of admission.

**How it showed.** Pairs of 0.81 were first stated as 0.70, and as 0.98 after a resume, as the link had recovered.

**Cause.** The line took the fidelity from the link as it was at the time of sending.

**Fix.** The lead puts it in the commit. One from an older disk has none, and states the order's minimum.

**Cost.** 9 bytes for each commit.

**Test.** `test_measured_pairs_keep_the_fidelity_of_the_time_when_they_were_made` in tests/virtual/test_vouching.py.
