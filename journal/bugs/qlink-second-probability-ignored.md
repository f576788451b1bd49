# Probabilities of 0 and 1 gave each basis half

**Found by.** Model-run testing of the connectors.

**How it showed.** `XZ` with 0 and 1 measured half the pairs in X.

**Cause.** Only the first probability of a set of two was looked at, and 0 was taken for none.

**Fix.** The probabilities count as given if any of them is.

**Cost.** None.

**Test.** `test_a_basis_with_a_probability_of_0_is_never_drawn` in tests/client/test_connectors.py.
