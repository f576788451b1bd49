# After an upgrade, one missing token kept every part from its standby

**Found by.** an independent test of the fixes to secrets and take-over

**How it showed.** A standby lacked a token of one node, and did not take another node over.

**Cause.** A version of 0.4.0 has no marks, so the host's whole fingerprint decided. Only an edit added marks.

**Fix.** `upgrade` publishes the marks once all hosts have switched, unless the first folder has an edit that it would publish too. Any export or reload there adds them as well. So the export that `status` asks for also mends hosts that were upgraded by hand.

**Test.** `test_versions_get_their_new_fields_only_after_the_upgrade` in tests/takeover/test_edits_before_upgrade.py.
