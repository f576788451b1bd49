# A move succeeded while only the neighbours had the finished orders

**Found by.** It was a known issue after the earlier fixes to moves and take-over.

**How it showed.** `entlink move` exited 0, and the node then copied its links' archives for up to minutes. An operator who gave the former
host up at that point left those orders on one disk.

**Cause.** The command waited only for the hosts to take the version on.

**Fix.** With etcd it waits until each neighbour says that the new incarnation has everything, and fails if nothing is being copied.
Without etcd the move takes effect only at a later export, so the command says to keep the former disks. No step of entlink's erases those.

**Cost.** The command takes as long as the copy. Copying before the node serves was ruled out, as that took [25 s for 720,000 orders](../late-archive.md)
and would leave the same single running copy meanwhile.

**Test.** tests/takeover/test_planned_moves.py.
