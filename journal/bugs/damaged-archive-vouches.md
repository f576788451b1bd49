# A neighbour with a damaged archive vouched for a link

**Found by.** An independent tester, on real processes with etcd.

**How it showed.** One end's host was killed. The other end was stopped, its archive was deleted, emptied or given a flipped bit, and it was started again.
The link served after the take-over, so the lost host's good disk was given up, although that host came back. A fulfilled order was then `unknown` for good.

**Cause.** A clean stop leaves a mark in the log, and the next process took that mark as proof of the whole disk, even though its start had just found the damage.

**Fix.** The mark does not count for a link whose archive the start finds damaged or unreadable. That link waits, and its other node returns to its former disk.

**Test.** tests/virtual/test_moves.py. Its case of a disk from an earlier stop had copied only what was synced, and so never had a mark. It now has one.
