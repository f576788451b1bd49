# Restoring two running ends in turn forgot a standing order

**Found by.** Model-run testing of the operator's tools.

**How it showed.** Both ends lost their disks, started empty, and were restored while they ran. A standing order that both backups had
became `unknown`, and `resume` raised. So did any stored order with an open grant, and a measured order with no pairs yet.

**Cause.** An end whose past the link had left kept only those open orders that had pairs and no grant. An order with no pairs was
taken for one that had never been on both disks, which was a guess. An order with a grant was dropped because the running end could not
say what it had handed over of that grant.

**Fix.** Such an end now brings back every open order that has not expired at its peer, as one that both disks are too old for. The
running end calls the order's whole grant in doubt. If the station still has the grant's count, the restored end learns it, and that
count wins. An order is dropped as never safe only if it has had no pairs, and the other disk cannot be from a history that was lost.

**Cost.** An order that only one old disk ever had can come back, and then ends without pairs.

**Test.** tests/virtual/test_restores_in_turn.py. Before the fix, 27 of its 34 cases failed. Its random case also held for 600 seeds.

**What else was considered.** The restored end could close the grant before it sends the record. Two copies of one revision then differ
in their grant, and a merge keeps each end's own. `restore` could refuse while the peer runs, but it cannot see a peer on another
machine, and restoring one end beside a healthy peer is the usual case.
