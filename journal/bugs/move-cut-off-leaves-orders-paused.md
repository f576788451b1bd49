# A move that was killed or cut off left its drain on

**Found by.** An independent test of the operator's commands.

**How it showed.** Measured orders stood still until their deadlines, and new ones were refused.

**Cause.** Only the command could end its drain.

**Fix.** The drain ends with its connection. It is one of [three drains](../drains-of-commands.md).

**Test.** `test_a_move_that_is_killed_leaves_no_drain` in tests/runtime/test_drains_of_commands.py.
