# A rotation that 0.4.0 had begun kept the hosts' key

**Found by.** an independent test of the fixes to secrets and take-over

**How it showed.** It was found by reading. The rotation ended with the old key in force, and did not say so.

**Cause.** Only the first `prepare` drew a new key.

**Fix.** The first `prepare` or `switch` after the upgrade draws it. `retire` asks for another `switch` if there is none yet, since a key that no host has would shut them all out. A rotation that ends before the upgrade says that the key stays.

**Test.** `test_a_rotation_that_began_before_the_upgrade_replaces_the_hosts_key` in tests/takeover/test_edits_before_upgrade.py.
