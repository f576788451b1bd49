# A namesake that is added before the upgrade reads the former outcomes

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** With etcd and 0.4.0 hosts, an application that was removed and added again read the former one's unsaved outcomes, even after `upgrade`.

**Cause.** 0.4.0 stores both applications' orders alike, so both have generation 0.

**Fix.** This is open, and the manual states it. Two fixes were ruled out on paper. A new generation at the upgrade would cancel the newcomer's own orders. Refusing every `app add` would break the promise that edits go on until the upgrade. Refusing only names that the first folder has seen removed is untried.

**Test.** `test_a_namesake_that_is_added_before_the_upgrade_is_a_new_application` in tests/takeover/test_edits_before_upgrade.py is an expected failure.
