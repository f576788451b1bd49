# Ready pairs hid an order's second grant

**Found by.** A test on real processes.

**How it showed.** With syncs of 100 ms, orders for 257 stored pairs in 200 ms were told 0.96 or more, and all failed.

**Cause.** The chance on a warm memory was that of the pairs still to be made. Those fitted one grant, so the pause before the second was left out. We had suspected tickets, which such an order does not get.

**Fix.** The pauses follow from all of the order's pairs.

**Cost.** None.

**Test.** tests/virtual/test_second_grants.py.
