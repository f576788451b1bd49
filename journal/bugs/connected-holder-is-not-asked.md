# An order was unconfirmed although its holder was connected

**Found by.** The seed search.

**How it showed.** A node went back to an old disk while its neighbour was out of the network, and told the holder that its order was unknown. When the neighbour brought the order back, it was `unconfirmed` within 2 ms.

**Cause.** A holder counted as alive only while it was seated, and the wait for a silent one had long passed.

**Fix.** After both ends have restarted, a connected holder counts as alive, and so is asked for its verdict first.

**Cost.** None.

**Test.** Seed 1129 in tests/virtual/test_rare_seeds.py.
