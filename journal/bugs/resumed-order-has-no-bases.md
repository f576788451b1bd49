# A resumed key had no bases

**Found by.** Model-run testing of the outcomes.

**How it showed.** A receiver that resumed an order before it was accepted got blocks with an empty `basis_set`.

**Cause.** The bases were chosen after the `status`, and nobody told the reader.

**Fix.** As in [bits-in-other-bases](bits-in-other-bases.md).

**Cost.** None.

**Test.** `test_measured_pairs_come_with_the_bases_that_they_were_measured_in` in tests/virtual/test_told_is_safe.py.
