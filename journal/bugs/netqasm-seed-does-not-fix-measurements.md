# `--seed` did not fix measurements in the processor

An independent test of the NetQASM runner ran one role twice with one seed, and half of its bits differed.

**Cause.** The processors' simulator and the random bases always drew from the operating system.

**Fix.** Both follow the seed. A stream for each node was considered, and would not fix the runs of several roles either: whichever end measures a pair first draws its bit.

**Test.** `test_a_seed_fixes_a_lone_roles_bits_which_it_can_return_as_an_array` in tests/netqasm/test_sdk.py.
