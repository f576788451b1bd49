# A client took its own order for another's

**Found by.** The seed search.

**How it showed.** A client sent its order again to two old disks, and learnt no outcome.

**Cause.** Its request waited for the record stores with the order. Meanwhile the node asked the holder for a lost verdict, and the client took that status for the answer.

**Fix.** The node asks only once the order has stopped waiting.

**Cost.** None.

**Test.** Seed 1000065291 in tests/virtual/test_rare_seeds.py.
