# What wakes an application, and what that costs

## The problem

After the [leaner client](lean-client.md), the metro's applications took 0.82 of the CPU of 8817f4e, against a target of 0.5. Hand-overs took 0.70 as long, against 0.6.

We timed each pass of a real generator's loop, at 150 orders a second on three shared cores. The timing itself is in these figures.

| Cause of the pass | Passes an order | µs of 1,140 |
|---|---|---|
| Stored pairs come, and the receiver acknowledges the last | 1.6 | 210 |
| A hold ends | 1.4 | 170 |
| An order is due | 0.8 | 160 |
| `acknowledged` or `incoming` comes | 1.4 | 115 |
| The watch for freezes, with nothing to do | 2.1 | 110 |
| `complete` comes | 0.7 | 60 |
| `ended` or `recorded` comes alone | 0.8 | 55 |
| A ping comes alone | 0.2 | 15 |
| Measured pairs, and passes with several causes | 1.4 | 245 |

**The floor.** By `perf`, the kernel had 35% of the generator's CPU: 14% in sleeping and waking, 11% in sending, 2% in reading and 3% in writing records.
So the sockets and wake-ups alone cost about 0.22 of 8817f4e. The interpreter had 54%, and the session took ten times as long as it does in a hot loop.

## What each change gains

All but the first ran beside a control on a shared machine, where two runs agree to about 3%. No change but the first showed in the nodes' CPU.

| Change | Applications' CPU |
|---|---|
| Each of a few generators stays on one CPU. | 0.77, 0.77, 0.85 |
| The watch for freezes wakes every 10 ms, and every 2 ms only just after a freeze. | Idle passes fell from 2.1 to 0.4 an order. It gains nothing on a crowded machine, which keeps freezing. |
| The latest records go to one small mapped file, which is used again and so has no page faults. | The recorder's share of the profile fell from 6.8 to 3.9%. |
| A line touches fewer objects, and the player builds its records directly. | 0.97, 0.97 |
| A client on its node's machine names its clock. | 0.98, 0.97 |
| A patient client's `ended` and `recorded` wait for company. | 0.98, 1.01, and 0.99 at eight times the load |

These are three seeds of `tidewater` on a quiet machine of 32 cores, each run in the order of the rows. The machine got faster from run to run, which flatters the later rows by a few percent.

| | Applications' cores | Hand-over p50, ms | p99 | Nodes' cores |
|---|---|---|---|---|
| 8817f4e | 0.91, 0.88, 0.80 | 0.99, 0.88, 0.80 | 4.0, 3.1, 2.6 | 3.52, 3.30, 3.00 |
| 06eb47fa, which has all but the first change | 0.69, 0.65, 0.60 | 0.70, 0.62, 0.60 | 2.4, 2.3, 1.9 | 2.68, 2.55, 2.39 |
| That, with its generators pinned to the last CPUs | 0.53, 0.50, 0.51 | 0.58, 0.51, 0.54 | 2.3, 1.8, 1.9 | 2.44, 2.33, 2.35 |

**The largest gain is where the generator runs, and is no gain of the library.** 8817f4e's generators were not pinned, and would probably gain too. Pinning had seemed useless on three
cores, where a process has nowhere to wander. An application that cares about its latency should pin itself.

**A shared clock.** Pongs were 0.55 to 0.7 of a node's reads for each order. At ten times the load, 0.43 came from lines that had waited 5 ms in the node, and so seemed to come from a clock
that had fallen behind. A node that reads the same clock needs none of those pings, nor the one before a set. It also times a hand-over without the trip back.

**Waiting for company.** The two events wait only if the node's next housekeeping comes before the verdict's [rest](fewer-wake-ups.md#resting-verdicts) would end. So they need no timer, and still come within 2 s.
A longer wait would spare more of them, but would weaken that bound.

`AsyncClient` also woke once for each order with a short hold, for a timer that had been cancelled. It now sleeps 5.7 times for such an order, and not 6.7.

## What lost, or was not built

| Idea | Result |
|---|---|
| Unix sockets for local clients | A prototype gave 0.96, 0.96 and 0.95, and nothing at the nodes or in hand-overs. That did not pay for a second transport, whose name any local user could take. |
| Slots for the session's objects | We saw no gain. |
| The blocking client's thread sets the timer for a caller's lines in advance. | It saved one sleep in eleven, and no CPU that we could measure. |
| A node names a hold's halves only after their pairs have left. | It saved 15 µs of a hand-over, but left a hold half made while alarms could ring. |
| A patient receiver's `incoming` waits for the order's first pairs. | A prototype gave 0.97 and 0.98, and a third run was spoiled. That did not pay for a `receive` that returns later. |
| The library reads the clock through the C module. | The profile gives it 1.5%, and three runs side by side could not show that. |
| A cheaper refusal | At twenty times the load, placing an order takes the generator about 35 µs. That is little beside an admitted order's 850. |

**Two wake-ups of the nodes for a set's lines are not enough.** Each end's release needs one, at the end of its hold. The verdict must follow the receiver's `ack`, so one of those two needs a third.
The only way out that we found is a release that is ordered in advance, and timed by the device. By the first table that would save the applications about a tenth. But they would no longer
do what the scenarios say, and an application that measures its qubits could not use it.

## What is left

The applications are at about 0.58, and miss their target. Of a hand-over, a node takes about 120 µs and the client 40, and waking the client about 60. The rest passes before the node has its herald.
