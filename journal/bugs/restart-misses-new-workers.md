# A restart could miss a new number of workers

**Found by.** The script that writes a network's fixture. Its node still had one process after `entlink workers 2 b` and `entlink restart b`.

**Cause.** With etcd, every other edit waits until the running hosts have the new version. `workers` returned at once, so the restart could come first.

**Fix.** The command ends as the other edits do. Without etcd, it now also says that the other machines need the file.

**Test.** tests/takeover/test_etcd.py.
