# A range of old failures stopped a new order

**Found by** an independent test of the core, on real processes. Release 0.4.0 does not have it.

**How it showed.** Over 4,096 orders were cancelled, and both nodes then got old disks. An order that was placed afterwards failed as `history_lost` at a plain restart of both nodes.

**Cause.** The station keeps [ranges of finished orders](witnesses-forget-failures.md) by their opening stamps. Epochs' numbers repeat after two old disks, and a range covered whole epochs.

**Fix.** An order is known by its history and its stamp, and no range leaves its history. The table also says apart that an order is over and why it failed. Before, a single failure with the reason `history_lost` passed for a range.

**Option that lost.** Ranges within one epoch need no new field. But an epoch's random first count keeps only short ranges apart: one of ten million stamps would cover 1% of them.

**Test.** `test_a_range_of_a_lost_history_stops_no_order_of_the_next` in tests/virtual/test_kept_failures.py.
