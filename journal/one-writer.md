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

