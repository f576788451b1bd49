# What the search finds once a fix is taken out

We took out one fix at a time, and played 200 seeds of each draw that seemed likely to meet the bug. Of 19 such changes, the older draws found one, so we added the draws `revivals` and `rounds`, and the drill `held-pairs`.
With the fixes in place, 500 seeds of each new draw pass. tests/virtual/test_search_steps.py has these and earlier bugs, except for those of groups and of the drill.

| Bug | Found by |
|---|---|
| [A receiver gets a decayed set](bugs/receive-group-returns-decayed-pairs.md). | `groups` 23 |
| [A cancelled leg is fulfilled](bugs/cancelled-leg-goes-on-and-is-fulfilled.md). | `rounds` 1 and 2 |
| [A guessed timetable fails a fulfilled order](bugs/guessed-timetable-fails-fulfilled-order.md). | `revivals` 9 and 17 |
| [An order is billed twice](bugs/returning-disk-bills-order-twice.md). | `revivals` 3 and 36 |
| [A lone end's usage](usage-of-lone-ends.md) is never settled. | `revivals`. It does not notice an end that sets nothing aside. |
| [A calibration changes held pairs](bugs/recalibration-spoils-held-pairs.md). | The drill `held-pairs` |

The search did not find these, though each one's own test fails: a group's set that a station has reset, a late take-over, a drain that misses a worker, an old disk's usage that is called complete,
a verdict on an order that both ends lack, a needless void in doubt, and a spare qubit in usage. It did not find a standing order's late change of phase either.

Three of our changes failed neither the search nor the bug's own test, so they may not have put the bug back. They were for a verdict that waits for its sync, an early `unconfirmed`, and usage that leaves an order out.

A first form of `revivals` gave the lone end a disk from before its last order. One seed of 40 then failed as `holder_not_heard`: the verdict's only disk was gone, and its holder had forgotten it after the retention time.
That is a limit of the guarantees, so the draw takes a later disk.
