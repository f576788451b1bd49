# Bits were measured in X and reported as Z

**Found by.** Model-run testing of the outcomes.

**How it showed.** One node was killed and the other emptied before the first batch. Half of the key was wrong.

**Cause.** The acceptance was lost and made again in newer bases, and the client kept those that it had been told.

**Fix.** Each line of measured pairs gives the receiver its bases. A new acceptance also repeats `incoming`, for older
clients.

**Cost.** About 100 bytes a batch.

**Test.** `test_measured_pairs_come_with_the_bases_that_they_were_measured_in` in tests/virtual/test_told_is_safe.py.
