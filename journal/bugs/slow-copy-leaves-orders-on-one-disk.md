# A slow copy left finished orders on one disk for minutes

**Found by.** A review of the design choices of 0.4.0. No run failed.

**How it showed.** An emptied hub took 158 s to copy an archive that a catch-up had copied in 26 s. The loss of the second disk in that time loses those orders.

**Cause.** A node with any open order paused eight times as long between parts.

**Fix.** It pauses twice as long. A node that is short of CPU still pauses 32 times as long, as its admitted orders come first. No design closes the window altogether.

**Why the rest is a limit.** From the loss of one disk until an order has been copied, only the other disk has it. If that goes too, nothing has it, whether or not the node served meanwhile.
Only the window's length is chosen. It is longer under load, because a copy at full speed would fail admitted orders.

**What failed.** With no longer pause at all, 60,000 orders took 2.1 to 2.4 s in place of 3.7 to 4.0 s. That leaves the node no idle time, so we did not keep it.

**Cost.** These are three alternating runs of `python -m benchmarks.emptied_hub DIR 8 100000`, on four cores of a quiet machine. Every order was fulfilled.

| Pause | The archive is whole after | An order meanwhile, median | p99 |
|---|---|---|---|
| Eightfold | 23.7, 23.8 and 23.7 s | 7.4, 6.5 and 6.3 ms | 17, 16 and 14 ms |
| Twofold | 6.3, 6.3 and 6.4 s | 13.0, 15.6 and 14.0 ms | 39, 90 and 62 ms |

On three cores of a crowded machine, the slowest of about 100 orders took 73, 132 and 568 ms.

**Test.** `test_a_copy_is_half_as_fast_while_either_node_has_orders_on_any_link` in tests/virtual/test_archive_copy.py.
