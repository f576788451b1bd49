# Pair IDs went back after three old disks

**Found by.** The seed search: `standing` 8300103.

**How it showed.** A standing order's new receiving client was told of lost pairs whose IDs came before those that its predecessor had.

**Cause.** The station lost its count and both disks went back, so the ends closed an old grant in doubt, and the order failed. Then a
disk came back on which that grant had been closed early, and a second one opened. The merge took the cursors from that copy, and the
pairs from the other, whose revision was higher.

**Fix.** A failed order that has only pairs in doubt left takes the pairs of a copy that had got past that grant. Measured orders
already took the pairs of a later backup.

**Not done.** Keeping the later ID as a landmark would only make the client drop the pairs, and the nodes would still name wrong ones.
An order that has not failed when the disk comes back keeps its own pairs, since its later positions are taken. No seed has shown that case.

**Cost.** None.

**Test.** tests/link/test_forked_grants.py.
