# Lists from an empty store left a removed link out in silence

**Found by.** A test on real processes.

**How it showed.** With its twin down, an emptied store answered `orders`, `levels` and `windows` without a removed link, and they exited 0.

**Cause.** They expected only the network's present links.

**Fix.** They also expect the removed ones while the store has yet to be filled from its twin.

**Cost.** None.

**Test.** `test_a_store_that_is_filling_may_lack_a_removed_link` in tests/monitor/test_lacking_links.py.
