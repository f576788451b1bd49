# `export --all` left out a host that an edit by hand had emptied

**Found by.** A test of the operator's commands.

**How it showed.** The command exited with 0, and the former host kept its old files until a second run.

**Cause.** The command listed the hosts before the export had noticed the edit.

**Fix.** The export lists them itself, under its lock, once it has numbered the moves and fetched etcd's version.

**Test.** `test_an_export_to_all_includes_a_host_that_an_edit_by_hand_has_emptied` in tests/runtime/test_departures.py.

**Cost.** None.
