# A sender could bar a receiver's own orders

**Found by.** Model-run testing of an earlier fix.

**How it showed.** Four large cancelled orders to an application had its own measured orders refused for the retention
time.

**Cause.** [Its backlog](slow-reader-stalls-node.md) as a receiver was counted with that as a requester.

**Fix.** They are counted apart.

**Cost.** An application's bound on a link doubles.

**Test.** `test_a_receivers_unsaved_pairs_are_bounded_until_it_saves_them` in tests/virtual/test_slow_readers.py.
