# The work that is no step of an order

**The problem.** The [fixes to 0.6.0](cost-of-the-fixes-to-0.6.0.md) had added 9 to 16% to the calm metro's CPU time and 5% to its memory, and seemed to have taken a fifth of a full machine's goodput. The metro's target is 0.8 of 0.6.0's cores, with no more memory.

## Where it had gone

A probe noted the CPU time, the input and the output of each turn. 5ab01d3d and 02d752aa ran side by side on `tidewater --scale 0.1` for 30 s. The figures are for each order.

| | 0.6.0 | After the fixes |
|---|---|---|
| The nodes' µs, and their turns | 6,690 and 18.4 | 7,270 and 20.4 |
| Turns in which a sync ends | 2.49 | 3.13 |
| `Synced` that cannot wait | 2.51 | 3.31 |
| Turns that ship records | 0.36 | 0.90 |
| Timers that tell the station of a recorded milestone | 0 | 0.32 |
| The stations' µs, and their turns | 1,710 and 8.3 | 1,860 and 9.4 |
| The recorders' µs | 370 | 510 |

**Nearly all of it was the milestone that follows admissions.** It was as urgent as the news of a cancel. So every 4 s both ends of each link synced, told each other, and shipped records, the lead told the station twice, and the station answered.
A link of the metro has only three orders for each such milestone. The steps of an order cost what they did.

**A full machine had lost nothing.** At load 10 an order took the nodes 5,460 µs with either commit. On 32 quiet cores, 0.6.0 fulfilled 1,884, 2,215 and 2,272 orders a second, and the fixed code 2,055, 2,341 and 2,222.
The earlier runs had hosts that withheld up to 27% of the time. The [lower limit for a busy disk](busy-disk.md) probably refuses more there, which we did not test. So the recorders' priority and their fourth process were wrong guesses.

## Milestones that share a sync

A routine mark's milestone now goes in the mark's datagram, and waits up to 0.5 s at each end for a sync that some order needs. The follower's echo rides on its `Synced`, and the lead's `Synced` on any later datagram.
The stores get the milestone with the next routine shipment. The station hears that they have had time for it along with the next milestone, or at the next mark.

| Option | Verdict |
|---|---|
| Wait 0.5 s (chosen) | The nodes' turns fell from 1.11 of 0.6.0's to 1.03, and the service's CPU time from 1.10 to 1.04. The later run was at a scale of 0.5, and had a draft of the changes to memory. The station now hears of an admission within 4.5 s, and not 4. |
| Wait 1 s, or the usual 2 s of a lazy sync | An order could then be 5 s old with no witness. A node of the metro syncs 2.4 times a second anyway. |
| Hurry a new history's first milestone in the same way | Every link then syncs once more at its start, for nothing. |
| Derive the milestone from each order's stamp, and mark less often | Not built. It would save about 2% of the service. But each order would pay for it, and a bill would name up to 16 s as lost with both disks, where it now names 4. |
| The follower tells the station | Not built. It saves one wake-up in three orders, or about 0.5%. |

The change uncovered [a wrong answer](bugs/emptied-store-rules-out-a-recent-order.md), which a test had passed by luck.

## Sending fulfilments together

Each plain fulfilment of a measured order goes to both stores at once, from both ends. In the commit "Try sending a busy node's plain fulfilments together", it waited until 0.5 s after the node's last batch.
On `tidewater --load 40 --scale 0.5`, the turns that ship fell from 0.18 to 0.12 for each order, and from 0.9 to 0.7% of the nodes' time. The recorders took 0.29 and 0.30 cores. That is not worth half a second in which old disks could undo a verdict, so it stayed out.

## The stores keep up

`benchmarks.bills` ran 40 s of `exchange --load 2` on 16 CPUs and a real disk. It billed 1,640 orders a second, for 0.39 cores of both recorders. Both bills were whole 4.2 s after the end, and no figure was wrong.
Emptied stores caught up at 7,241 orders a second, or 4.4 times as fast. A hub on 32 cores can fulfil about 3,300, of which that would be **only 2.2 times**. A recorder needs about 120 µs for an order, and three times would need 100.

## Memory

A node has about 12 MB of its own, of which 9 MB are its parent's pages in which at most 16 words differ. By the objects on them, 3.1 MB are code, 2.8 strings, 1.7 classes, 1.5 tuples and 1.2 functions.
The fixes had added code that a start or the housekeeping runs, and that the [rehearsal](node-cost.md#gathering-the-hot-code) did not. These are a node's private kB, from runs side by side of 16 nodes, which are good to about 150.

| Each row adds to the last | kB |
|---|---|
| 0.6.0 | 11,620 |
| After the fixes | 11,990 |
| The rehearsal has a record store, and lasts for a mark. | 11,830 |
| All other code of a node is copied side by side too, with some of Python's library. | 11,580 to 11,680 |
| The launcher makes the attributes' names before it imports anything (`runtime/parts/hot_names.py`). | 11,230 to 11,420 |

Taking those names from the bytecode gave about 0.1 MB more than a search of the source does. But it compiles everything twice where Python keeps no bytecode.
Copying the seldom-run functions along with their code gave another 0.1 MB, and would lose their attributes. Adding the names of arguments, or filling the allocator's holes first, made it worse.

## The whole metro

5ab01d3d and db5c29c6 took turns at 24 s of `tidewater`, seed 4713, on 32 quiet cores and a real disk. The later commit also has other changes. No audit found a violation.

| | 0.6.0 | Now | Target |
|---|---|---|---|
| The service's cores | 3.83, 3.77, 3.57 | **3.91, 4.02, 3.78** | 0.8 times |
| Of those, the recorders' | 0.15, 0.13, 0.13 | 0.17, 0.17, 0.17 | |
| MB | 5,272, 5,261, 5,240 | **5,340, 5,286, 5,316** | no more |
| Possible stored orders, % | 97.11, 97.05, 97.28 | 97.18, 97.29, 97.02 | 97 |
| Kept, % | 99.70, 99.70, 99.67 | 99.66, 99.70, 99.63 | 99.5 |

So the CPU time is 1.04 of 0.6.0's, where it was 1.09 to 1.16, and the memory 1.01, where it was 1.05. **Both still miss their targets.** The runs of 16 nodes had promised less memory than 0.6.0's, and we did not trace the difference.

## What stands in the way

This is what is left of the routine work, as shares of the service's CPU time on `tidewater --scale 0.5`.

| Work | Share, % | Why it stays |
|---|---|---|
| Housekeeping every 2 s, with its wake-up | 3.6 | It is 15 small checks for each link, on cold memory. Passing over idle links every other time would save an estimated 0.7. |
| Shipping records | 1.5 | Each node sends each store one batch in 4 s. A measured order's verdict goes at once, so that old disks cannot undo it. |
| Marks and milestones, at nodes and stations | 3.2 | They are three wake-ups, which keep the witnesses within 4.5 s. |
| The recorders | 3.1 | A quarter is reading the sockets. Of the rest, no step has a fifth. |
| Test pairs | 2.3 | Their number follows from the time in which a fall must be noticed. |
| Checkpoints and garbage collection, once a minute | 0.9 | |

That is 15% in all, so **even with none of it the metro would not reach 0.8.** The rest has to come from the steps of an order.
