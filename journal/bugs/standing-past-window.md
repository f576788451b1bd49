# A standing order ran past the stated window

**Found by.** Model-run testing of the guards.

**How it showed.** A receiver that never acknowledged was sent 1,600 stored pairs, where the protocol states 256.

**Cause.** The window is the grant, and standing orders had a limit of their own, 4,096.

**Fix.** They have the same as other stored orders: 256 pairs, or as many as the link has qubits.

**Cost.** Orders of over 64 pairs a second, or with sets of over 16, are granted more often, and bear a shorter silence
of their readers. The stated share allows for the grants.

**Test.** tests/node/test_small_print.py.
