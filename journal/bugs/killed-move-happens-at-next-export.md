# A later edit made a killed move, with no drain

**Found by.** An independent test of the operator's commands.

**How it showed.** `move` was killed before it reached etcd. A change of a weight then moved the node, and 500 unsaved pairs were lost.

**Cause.** The move was saved in the draft first, and only an exception took it back.

**Fix.** A move to a standby is published from memory. The draft gets it from etcd.

**Test.** The script kills the command once the draft names the standby, which now comes after the move, so its set-up fails. Its successor ends the process at the write itself: `test_no_later_command_makes_a_move_that_was_killed` in tests/takeover/test_broken_off_commands.py.
