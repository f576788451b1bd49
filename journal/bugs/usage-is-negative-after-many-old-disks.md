# A usage row had a negative figure after many old disks

**Found by.** an independent test of old disks on real processes, in 1 run of 28

**How it showed.** `pairs_lost` was -146 at both ends, in a `presumed` total. In 30 s, both ends had got old disks three times, and single disks had been restored, emptied or put back ten times.

**Cause.** It has not been traced. Usage takes an order's `counted.amount` off before it adds the new amount, in `Meter.count`, `row_for_forgotten`, `_lacking` and `_uncounted`.
So the prevailing row probably lacked what a record said it held. One guess is that `UsageExchange.compare` skips an order that both histories have archived.

**What failed.** A script that aimed at that guess held. So did 400 virtual runs, each with 14 restarts from random old disks, but with no killed application, `restore` or removal.

**Not chosen.** Showing 0 for a negative figure would hide the mistake, and leave the row's other figures as wrong.

**Since then,** [one cause](returning-disk-bills-order-twice.md) has been found and fixed. Sixteen more runs on real processes had no negative figure.
