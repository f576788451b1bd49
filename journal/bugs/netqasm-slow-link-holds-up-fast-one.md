# A slow link held up a role's fast one

An independent test of the NetQASM runner found that 40 pairs on a link of 2,000 a second took 20 s beside a link of 2 a second.

**Cause.** The receiver's lock was held while the link attempted.

**Fix.** The lock is held only until the receiver has been offered the order.

**Test.** `test_a_slow_link_holds_up_no_other` in tests/netqasm/test_sdk.py.
