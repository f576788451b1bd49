# `restore` deleted the only copy of unsaved outcomes

**Found by.** Model-run testing of the fixes to the operator's tools.

**How it showed.** After a healthy node was restored, 500 outcomes that its application had not saved were gone.

**Cause.** The replaced disk was deleted once the node had caught up in full. But a catch-up brings records, and never
outcomes.

**Fix.** `restore` never deletes the disk that it replaces.

**Cost.** Each restore leaves a folder, with any outcomes in it, until the operator deletes it.

**Test.** The first test of tests/runtime/test_backups.py, which expects both disks to be kept.
