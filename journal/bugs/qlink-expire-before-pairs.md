# The adapter expired pairs before it gave them

**Found by.** Model-run testing of the connectors.

**How it showed.** A requester that was behind got `EXPIRE`, and then the same pairs as good: 26,144 of them against the
receiver's 20,000.

**Cause.** The adapter passed on each void as the client heard of it, also for pairs that were still waiting to be read.

**Fix.** It holds back the part of a void that lies beyond the last pair that it has given.

**Cost.** None.

**Test.** `test_the_adapter_expires_each_void_pair_once_and_only_after_giving_it` in tests/client/test_connectors.py.
