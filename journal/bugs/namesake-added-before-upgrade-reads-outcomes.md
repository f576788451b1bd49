# A namesake that is added before the upgrade reads the former outcomes

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** With etcd and 0.4.0 hosts, an application that was removed and added again read the former one's unsaved outcomes, even after `upgrade`.

**Cause.** 0.4.0 stores both applications' orders alike, so both have generation 0.

**Fix.** In [the present design](../application-generations.md) a removal is recorded whichever release the hosts run, so the namesake is a new application once they are upgraded. A running node of 0.4.0 would hand the outcomes over as soon as it had the new token, and no file can stop that. So `app add` refuses a removed name for such a node. The original script demands that `app add` succeeds before the upgrade. Its successor repeats a refused `app add` after the upgrade, and keeps the verdict.

**Test.** `test_a_namesake_that_is_added_before_the_upgrade_is_a_new_application` in tests/takeover/test_edits_before_upgrade.py, and `test_a_node_of_the_last_release_gets_no_namesake` in tests/runtime/test_generations.py.
