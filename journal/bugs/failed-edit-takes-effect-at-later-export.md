# An edit that had failed took effect at a later export

**Found by.** an independent test of take-over

**How it showed.** `app remove` failed at a full etcd, and an export then removed the application.

**Cause.** Only a failure to read etcd said that the change was saved.

**Fix.** Every failure at etcd now says that, and when the change takes effect. It is not undone, since a write that has failed
may still have been made.

**Test.** `test_a_full_etcd_is_named_and_an_edit_says_what_it_has_left` in tests/takeover/test_etcd_faults.py.
