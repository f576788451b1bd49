# A move from a stopped host did not wait for the copy

**Found by.** An independent test of the fixes to moves.

**How it showed.** `move --from HOST` exited 0 while only the neighbour had the link's orders.

**Cause.** The command awaited only the nodes that had answered it.

**Fix.** It awaits silent nodes too. For a link that it cannot await, as with a stopped node or a neighbour of 0.4.0, it says to keep the disks.

**Test.** `test_a_move_from_a_host_that_is_off_waits_for_the_copy_or_says_to_keep_the_disk` in tests/takeover/test_planned_moves.py.
