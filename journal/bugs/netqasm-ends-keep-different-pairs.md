# Two roles kept halves of different pairs

An independent test of the NetQASM runner gave both ends `min_fidelity_all_at_end`. From some round on their bits were unrelated, and the command exited with 0.

**Cause.** The SDK has each end discard a pair whose duration is over a limit. The runner read the clock once for each end, about 1 ms apart, so the limit could fall between the two.

**Fix.** All that describes the pair is worked out once, before either half is moved.

**Test.** `test_both_ends_are_told_the_same_duration_of_each_pair` in tests/netqasm/test_sdk.py.
