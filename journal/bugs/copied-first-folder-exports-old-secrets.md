# A first folder from a backup exported old secrets to a new folder

**Found by.** A test on real processes.

**How it showed.** With etcd down or not in use, the export to a new folder succeeded. Copying that to the host replaced the current secrets, and locked their users out.

**Cause.** Only etcd or the target could show that the folder was outdated, and a new target shows nothing.

**Fix.** A folder can at least know that it is a copy, since no copy of a file keeps the time of its last change of status. The first export notes that time for an empty file. A copy exports only once etcd has said what it lacks, or straight to a folder from which a host runs, where the later secrets can be seen. Otherwise it says what to copy back.

**Not chosen.** A host could keep its own copy of the latest secrets, and ignore older ones. Without etcd the secrets have no order, as a restored folder's edits fork, and the copy would keep withdrawn secrets on the host.

**Cost.** Without etcd, a first folder that has been copied on purpose, or given a new owner, needs one file deleted before its next export. Renaming it does not.

**What stays.** A snapshot of the whole file system keeps that time, and a backup from before this release's first export has no note.

**Test.** tests/runtime/test_later_exports.py, and the last two tests of tests/takeover/test_restored_folder.py.
