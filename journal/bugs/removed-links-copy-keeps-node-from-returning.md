# A removed link's copy keeps a node from returning (open)

**Found by.** An independent test of the fixes to moves.

**How it shows.** Two neighbours are taken over together, so their link waits. A former neighbour of one is then stopped or removed. That node does not return when its host does, and the link waits on. Release 0.4.0 sent it back.

**Cause.** A node now stays while it has the only known copy of a removed link. Its former disk usually has that link too, but no host reports what its idle disks hold.

**What failed.** With removed links left out of the check, the node returned. But it also returned to a host that had come back with an empty disk, and the link's usage went from 100 pairs to `unavailable`.
The link in that run was removed before the take-over, so leaving out only such links would lose the same. A safe fix needs the former host to report its disk's history.

**What to do.** `entlink move NODE --force` and then `entlink vouch` end the wait. In a run with the former disks intact, all 200 pairs of both links were then billed.

**Test.** `test_a_node_returns_if_its_former_disk_has_the_removed_link_too` in tests/virtual/test_leaving.py is a strict expected failure.
