# The backup of an upgraded folder exported old secrets

**Found by.** A test on real processes.

**How it showed.** A first folder from 0.6.0 was edited with this release, and backed up. A token was renewed and exported. The backup then exported the revoked token with no warning.

**Cause.** Only `init` and exports wrote the [anchor](copied-first-folder-exports-old-secrets.md).

**Fix.** An edit writes it too, if it is missing. A backup from before the first edit or export has none, and nothing in it differs from a folder that has just been upgraded. The manual says so.

**Test.** `test_a_backup_of_an_edited_folder_is_a_copy` in tests/runtime/test_later_exports.py.
