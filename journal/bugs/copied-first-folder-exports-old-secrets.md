# A first folder from a backup exported old secrets to a new folder

**Found by.** A test on real processes.

**How it showed.** With etcd down or not in use, the export to a new folder succeeded. Copying that to the host replaced the current secrets, and locked their users out.

**Cause.** Only etcd or the target could show that the folder was outdated, and a new target shows nothing.

**Fix.** A folder can at least know that it is a copy, since no copy keeps a file's inode and time of birth. The file `anchor` holds its own and its folder's. Creating the network writes it, and so does each export, so that a backup which is written over the folder shows too. A copy exports only once etcd has said what it lacks, or straight to a folder from which a host runs, where the later secrets can be seen. Otherwise it says what to copy back.

**A wrong first fix.** It compared the time of the file's last change of status, from the first export on. A test on real processes showed that `chmod -R`, `chown -R` and `cp -al` then made the true folder refuse, and that a backup from before the first export passed for it.

**Not chosen.** A host could keep its own copy of the latest secrets, and ignore older ones. Without etcd the secrets have no order, as a restored folder's edits fork, and the copy would keep withdrawn secrets on the host.

**Cost.** Without etcd, a first folder that has been copied on purpose, or moved to another file system, needs one file deleted before its next export. Nothing tells that from a restored backup. A new name, mode or owner costs nothing.

**What stays.** A snapshot of the whole file system passes for the original. So does a backup of an earlier release's folder, which has no anchor.

**Test.** tests/runtime/test_later_exports.py, and the last two tests of tests/takeover/test_restored_folder.py.
