# A moved node restarted undrained on its former host

**Found by.** It was a known issue after the first fixes to moves.

**How it showed.** Its measured orders ran on there, and pairs that were unsaved at the reload were lost.

**Cause.** The drain was only in memory.

**Fix.** The node notes which incarnation is leaving, and that one starts drained and paused. See the [three drains](../drains-of-commands.md).

**Test.** `test_a_moved_node_restarts_drained_with_old_files_and_serves_when_it_is_back` in tests/runtime/test_drains_of_commands.py.
