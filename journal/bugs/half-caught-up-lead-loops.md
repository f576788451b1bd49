# A half caught-up lead could fail an order for ever

**Found by.** Seed 70000847 of the turmoil, with a catch-up's parts cut down to one order each.

**How it showed.** The lead published `Ended` for one order without end. An emptied lead had got some of the open orders
when its peer came back with an old disk.

**Cause.** [Open orders come in parts](catch-up-too-large.md), before their epoch's number. The next epoch's stamps
were below the order's revision, so no decision counted.

**Fix.** The next epoch is past every open order's revision.

**Cost.** None.

**Test.** `test_the_next_epoch_is_past_every_order_of_an_unfinished_catch_up` in tests/link/test_broken_catch_ups.py.
