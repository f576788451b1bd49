# Root's commands broke a service that runs as another user

**Found by.** model-run testing of the operator's tools

**How it showed.** After `stop` as root, `up` died and could not start. After `restore`, the node could not open its
disk.

**Cause.** New files and folders were root's alone, and the launcher did not survive an unreadable `holds/`.

**Fix.** What root writes takes its folder's owner. An error in starting one part is that part's failure.

**Cost.** None.

**Test.** `test_what_root_writes_belongs_to_the_folders_owner` in tests/runtime/test_revocation.py.
