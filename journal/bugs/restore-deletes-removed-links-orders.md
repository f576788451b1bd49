# `restore` deleted the only copy of a removed link's orders

**Found by.** Model-run testing of the fixes to the operator's tools.

**How it showed.** Twenty fulfilled orders became `unknown`, and no disk was kept.

**Cause.** No neighbour gives back a removed link's orders: see restore-deletes-unsaved-outcomes.md.

**Fix.** The replaced disk is always kept.

**Cost.** None.

**Test.** The first test of tests/runtime/test_backups.py, which expects both disks to be kept.
