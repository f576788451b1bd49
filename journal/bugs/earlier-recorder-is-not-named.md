# Commands did not say that a recorder was of an earlier release

**Found by.** A test on real processes.

**How it showed.** Between installing 0.7.0 and `entlink upgrade`, `usage`, `orders` and `windows` said only that the connection had ended.

**Cause.** A recorder of 0.6.0 hangs up on a request that it cannot read.

**Fix.** Its answer to the greeting shows its release, and the error names that.

**Cost.** None.

**Test.** `test_a_recorder_of_an_earlier_release_is_named_as_that` in tests/runtime/test_leaving_recorders.py.
