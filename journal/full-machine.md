# A full machine, and a burst

*The limits described here have been replaced by [one gap](overload.md). Commit 8817f4e has that code.*

## The problem

A node that runs late hands pairs over late, so orders that it has admitted fail. It has to refuse some first, the heaviest
users' above all. c0a837b had five mechanisms for that. At ten times the metro's load it fulfilled 612 to 778 orders a second, and kept 96%.

## The signal

| Tried | What happened |
|---|---|
| How late heralds are read | One distant station closed all of a node's links. |
| Each node's own timers, with a limit that it integrates | Nodes diverged: some shut their flows out while their neighbours admitted everything. |
| The same, with a fixed steep curve (5c2c770) | 1,180 to 1,240 orders a second, but **82 to 84% kept**, and late outcomes. |
| The mean over the machine's nodes, in shared memory | It ships. |

The third looked right on 8 cores and in virtual time. On 32, a timeline of one run showed why it was not. A node's own lateness ran from
0.3 to 2.1 ms between the first and last tenth of nodes, so the lucky ones admitted everything. And the processes that ran latest were not nodes at all,
but the stations and the applications, which need more of a core than the kernel gave them.

Single runs of `tidewater --load 10`, 7 to 8 s each, on machines whose speed differed by a third. The curve is where the limit
starts, and the step that halves it.

| Nodes' `nice` | Signal | Curve, µs | Orders a second | Kept | Applications late, p99 |
|---|---|---|---|---|---|
| 0 | own | 700, 100 | 952 | 71.6% | 810 ms |
| 5 | own | 700, 100 | 1,096 | 81.6% | 281 ms |
| 15 | own | 700, 100 | 1,396 | 91.3% | 3.5 ms |
| 5 | own | 300, 50 | 1,614 | 93.6% | 108 ms |
| 5 | machine | 400, 50 | 1,117 | 96.0% | 16 ms |
| 15 | machine | 300, 50 | 1,695 | 95.0% | 2.3 ms |
| 15 | machine | 250, 30 | 1,295 | 98.5% | 2.1 ms |
| 15 | machine | 150, 20 | 1,385 | 99.6% | 1.1 ms |

Priority alone ended the late outcomes, and the shared signal alone gave most of the kept share. The curve ships at 200 and 20 µs, since an
idle virtual machine's timers can be over 100 µs late. The price is idle cores: 9 to 13 of 32 while it refuses. Refusals cost CPU too,
which is why twenty times the load gets only 700 orders a second.

**Refusals alone can fill a machine,** and then the limit closes on everyone. In virtual time modest flows got 22%. So 30 orders a second
for each core are always let through, and a flow that has paused for longer may dip deeper into those. That gave them over 85%.

## A burst at a hub

| Step | `pulse` |
|---|---|
| Judge every order as it comes | 7% fulfilled. Each lag report went to all 100 links, and heralds waited behind new orders. |
| Pace only the arming | 94% kept: orders were judged on time that they no longer had |
| Hand-overs, then arming, then new orders, one a turn | 81 to 87% fulfilled, 98.3 to 98.7% kept |
| Refuse at 72% of the deadline, not 60% | 83 to 90% |
| No limit on flows' rates at the hub | 86 to 87%, so that limit is not what refuses |
| Both, and a turn is calm with 8 links' news, not 3 | 91% in two runs |

70% and 8 ship. Three later seeds gave 80 to 87%, so that gain may have been noise.
