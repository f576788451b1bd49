# `export` overwrote another network's first folder

**Found by.** Looking for the mistake of [backup-overwrites-any-file](backup-overwrites-any-file.md) elsewhere.

**How it showed.** It replaced that network's file, and the secrets of parts with the same names, and exited 0.

**Cause.** It wrote to any folder.

**Fix.** It refuses a folder that was not exported, and whose network has another `id`.

**Cost.** A network from before 0.3.0 that has had no edit is not recognised.

**Test.** `test_an_export_does_not_replace_another_networks_first_folder` in tests/runtime/test_setup.py.
