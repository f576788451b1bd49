# A running station or receiver forgot a failure that old disks could undo

**Found by.** A review of the limits in the guarantees.

**How it showed.** An order was cancelled, and over 4,096 others failed on its link. Both nodes then got old disks, and a new holder fulfilled the order, although the station had never stopped.

**Cause.** The station and the lead kept the last 4,096 failures, whatever their deadlines. A receiver kept 1,024.

**Fix.** The station and the lead keep each failure until 30 s and 1% past its deadline, so a steady trickle no longer fills the table. If over 4,096 are left, the lead merges them into ranges of
opening stamps that have no open order in them. That leaves at most one more range than the link has open orders, and forgets nothing but the reason, which becomes `history_lost`.

A receiver still repeats at most 1,024 failures when it connects, because a node limits a connection's requests. It packs the others into 16 bytes each, and names one if a node offers that order again.

**Options that lost.** A table by deadlines alone has no bound. Refusing orders while it is full could shut an application out for a week. One mark "forgotten through this stamp" would
let a flood of cancels fail every older order at the next plain restart of both nodes.

**The trade.** A range also covers the fulfilled orders within it, and two old disks make stamps repeat. After over 4,096 failures and two old disks, the nodes can thus stop an order that had not failed,
if it is open at a restart of both. Its saved pairs stay usable. The second half has since been [mended](old-range-stops-a-new-order.md).

**What failed.** At first a new client could take such an order over, and its short cursor counted as proof of a failure. An independent test so turned a fulfilled order into a failed one.
A range shows only that an order is over. The nodes now treat it as after two restores, and say `unconfirmed`, which is true in both runs.

**Test.** tests/virtual/test_kept_failures.py, and `test_one_that_was_pushed_out_is_recalled_when_the_order_is_offered_again` in tests/client/test_failures.py.
