# An export from a backup overwrote a host's later secrets (partly open)

**Found by.** A test on real processes.

**How it showed.** With etcd down, the export succeeded, and no token worked any more.

**Cause.** Only a version from etcd showed that the folder was outdated.

**Fix.** An export refuses a target whose secrets belong to a later version, or have revoked a token that it would bring. It cannot see a host to which its result is copied later.

**Test.** `test_an_export_without_etcd_keeps_the_hosts_later_secrets` in tests/takeover/test_restored_folder.py, and tests/runtime/test_later_exports.py.
