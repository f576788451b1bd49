# An old removal at another node cancelled an application's orders

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** Replacing an application's tokens at a stopped node cancelled its orders, if it had once been removed from another node.

**Cause.** The other node's note stayed, and its answer counted for every later removal.

**Fix.** Each removal has a number. A node's answer counts only for the removals up to the last number that it has read.

**Test.** `test_a_removal_that_has_reached_one_node_is_final_at_a_silent_one` in tests/runtime/test_generations.py.
