# A restored end dropped its orders before it had their replacements

**Found by.** Model-run testing of the disks.

**How it showed.** A node was restored from before a joint restart, and its peer restarted during the catch-up. A long
key order was erased at both ends.

**Cause.** It dropped its open orders at the peer's first message, and then [took their absence as
proof](half-caught-up-drops-order.md) that they had finished.

**Fix.** It keeps them to itself, and drops each in the step that installs the peer's copy, or at the end of the merge.

**Cost.** None.

**Test.** `test_either_end_is_killed_at_every_step` in tests/link/test_broken_catch_ups.py.
