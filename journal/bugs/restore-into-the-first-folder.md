# `restore` made a store in a folder from which nothing ran

**Found by.** A test on real processes.

**How it showed.** While a recorder's host was down, `restore` in the first folder exited with 0, and the real store got nothing. A node's `restore` did the same.

**Cause.** The first folder counted as the part's own unless the part answered from elsewhere.

**Fix.** A part that has been exported or moved belongs to the first folder only if its host is this machine, and some part of that host has run from there.

**Cost.** A host that is to run from the first folder after an export must start once before a restore.

**Test.** tests/runtime/test_leaving_recorders.py.
