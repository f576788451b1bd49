# An edit just before an upgrade blocked it

**Found by.** an independent test of the fixes to secrets and take-over

**How it showed.** After an edit with the new release's command, no host of 0.4.0 followed etcd, answered `upgrade` or took a part over.

**Cause.** Each new version had `secret_marks`, and 0.4.0 refuses a field that it does not know.

**Fix.** A host reports that it reads marks. Until the running hosts all do, a version gets no marks and no generations, and a rotation adds no second key for the hosts.
Refusing the edit would have been shorter, but then no token could be revoked while an upgrade is held up. The release's number could not serve as the sign, as both builds reported 0.4.0.

**Test.** `test_versions_get_their_new_fields_only_after_the_upgrade` in tests/takeover/test_edits_before_upgrade.py.
