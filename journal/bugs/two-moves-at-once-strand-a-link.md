# Two moves of neighbours overlapped, and stranded their link

**Found by.** An independent test of the operator's commands.

**How it showed.** `move b` waited in its drain while `move a` ran. Both exited with 0, and the link lost its history.

**Cause.** `move` checked once, before drains that can take minutes.

**Fix.** It asks again after the drains. Its edit is then made only if none of the nodes that it asked has a new incarnation, which is checked under the folder's lock and before each write to etcd.
A move that fails there is taken out of the draft, or a later export would publish it with no drain.

**Cost.** None.

**Test.** `test_a_move_is_given_up_if_a_neighbour_changes_hosts_just_before_it` and the next in tests/takeover/test_lost_hosts.py.
