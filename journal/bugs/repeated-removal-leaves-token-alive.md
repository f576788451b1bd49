# The repeat of an interrupted removal left the token working

**Found by.** An independent test of the operator's commands.

**How it showed.** The repeat said that no node had the application, while the hosts still served it.

**Cause.** The draft had the removal, and was published only after an edit that succeeded.

**Fix.** An edit that is refused publishes an earlier one that is pending, and says so. `status` still does not name a pending edit.

**Test.** `test_the_repeat_of_a_killed_removal_brings_it_to_etcd` in tests/takeover/test_broken_off_commands.py.
