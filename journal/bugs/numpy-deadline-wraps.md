# A deadline of `numpy.int32(10_000)` ran out after 1.4 s

**Found by.** Model-run testing of the clients.

**How it showed.** The order failed as `deadline`.

**Cause.** NumPy scalars were converted only in the line that was sent, and the client's own sums overflowed.

**Fix.** The client goes on with the request as the node will read it.

**Cost.** None.

**Test.** `test_a_numpy_deadline_is_kept_in_full` in tests/virtual/test_true_counts.py.

**What went wrong.** At first the checks were made on that copy too, in which a `use_within_ms` of NaN had become
`null`, and so passed. The suite caught it.
