# An old removal at another node cancelled an application's orders

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** Replacing an application's tokens at a stopped node cancelled its orders, if it had once been removed from another node.

**Cause.** The other node's note stayed, and its answer counted for every later removal.

**Fix.** Each `app remove` numbers its notes. A node's answer counts only for its own removal and earlier ones.

**Test.** `test_an_earlier_removal_elsewhere_says_nothing_of_a_silent_node` in tests/runtime/test_generations.py.
