# One writer for the disk

## The problem

In 0.4.0, three kinds of write reached a node's log. Quick syncs and all checkpoints ran on the node's own thread, other syncs ran on a second thread, and resting verdicts were
written with no flush while that thread might be busy. Independent tests showed that [a power cut lost such a verdict](bugs/power-cut-loses-verdict-a-second-old.md), and that
[a stalled disk froze its node](bugs/hung-disk-freezes-node.md). A review showed that one writer could erase the other's frame.

## The options

| Option | Verdict |
|---|---|
| Let a verdict rest for a few milliseconds only. | It keeps two writers and two kinds of frame. [Few verdicts would share a sync](fewer-wake-ups.md#resting-verdicts) in that time. Not built. |
| Keep blocking writes, and let a watchdog thread answer during a stall. | That thread would enter the node in the middle of a step. Not built. |
| Move only the syncs to the thread. | The checkpoint of each minute would still freeze an idle node. Not built. |
| Make every write a job for the one thread. | Chosen. |

A checkpoint is a generator that yields its blocking jobs. The code between them runs on the node's thread, and the virtual cluster runs the same jobs as syncs, so every seed
now has orders arrive in the middle of checkpoints. The snapshot is taken just before the job that writes the new log. Records that come later stay in the buffer for the next sync.

Hold times also used the unflushed write. They now go with the next sync, within 2 s, and are saved every 4 s and not every 6. So a kill still loses at most 6 s of them.

## What it costs

Commit 4ec6f8ad and its parent ran in turn, three times each, on an idle machine of 32 cores. The scenario was `tidewater --scale 0.5 --seconds 15 --seed 77`, whose applications were patient. Every audit was clean.

| Figure | Before | After |
|---|---|---|
| The nodes' cores | 1.34, 1.40, 1.26 | 1.55, 1.62, 1.49 |
| Stored orders fulfilled, % | 98.31, 98.58, 98.45 | 98.31, 98.67, 98.31 |
| Hand-over p50, ms | 0.51, 0.52, 0.48 | 0.50, 0.52, 0.48 |
| Hand-over p99, ms | 2.24, 1.56, 1.27 | 1.63, 1.81, 1.32 |
| Memory, MB | 1,931, 1,931, 1,939 | 1,953, 1,959, 1,946 |

So the nodes take 16% more CPU time. A later commit has the library send a verdict without waiting for the release. We did not time that apart, and it stays within the budgets of tests/virtual/test_budgets.py.

## What we met on the way

A timer for each sync changed the virtual cluster's random draws, and two tests with fixed seeds then failed. Both are marginal, before and after. With that timer,
`test_soon_after_a_machine_was_full_each_link_admits_its_first_order[20-30-40]` failed for 21 of 200 seeds, and before the change for 18.
`test_with_time_for_one_more_step_it_has_a_good_chance` with a slow disk failed for 11 of 64, and before for 6. We dropped the timer, which also saves CPU time, and left both tests as they were.
