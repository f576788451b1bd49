# Usage was only presumed after a clean upgrade

**Found by.** a review of the documented limits

**How it showed.** After `entlink upgrade`, the hour's rows said `presumed` and `entlink usage` exited with 3, although nothing was lost.

**Cause.** Usage took only a running end's word for its history. Take-over already had a second proof: the mark of a clean stop, which the supervisor keeps in memory and tells the next process alone.

**Fix.** An end's summary says whether it can vouch for its disk, by the same rule as for a move (`Replica.has_had_history`). One such end is enough.

**Test.** tests/virtual/test_usage_proofs.py, where disks from an earlier clean stop prove nothing, and a real upgrade in tests/takeover/test_upgrade.py.

**What stays.** Without take-over a node may run by itself between two supervised processes, and the supervisor does not outlast an upgrade. Nothing but the disks then survives the restart, and a copy of a disk has the same marks.
