# Booking an order's time in advance

This replaces the pressure of [the first gap](overload.md), which commit 5492cd0e has. Its gap has in turn been replaced by [turns from a calendar](one-pace.md).

## The problem

That rule had only feedback: late timers widened a gap between each flow's orders. But most of an order's work comes 10 to 100 ms after its
admission. A sudden flood was therefore admitted before anything ran late, and those orders failed. On 5 cores, `exchange` at loads 3 to 6 kept
69 to 96%, and served 19 to 98 orders a second, with almost none in its first half second.

Unless they say otherwise, the figures are single runs of 3 to 8 s on real processes, on 5 cores of a shared virtual machine. Like runs differ by 20%.

## What each step gained

| Step, each on top of the last | `exchange --load 3`: orders a second, kept | `tidewater --scale 0.16 --load 20` |
|---|---|---|
| The pressure | 58 and 98; 93 and 96% | 165, 97.7% |
| Orders book a measured cost, first guessed at 1.5 ms | 35, 71% | 178, 93.7% |
| A refusal stands at the client, and the gap is the cube of the excess | 156, 91% | 156, 94.4% |
| The machine's first guess is 15 ms | | 274, 99.0% |
| Gaps lapse, and are not announced. Very late timers raise the price at once. | 73 and 193; 99.5% | 174, 99.8% |

- **Refusals filled the hub.** It could admit nothing while 3,000 of its own clients' orders a second reached it.
- **We guessed the first cost far too low.** A node's first orders cost about twice its later ones, as it takes 300 page faults and has no plans yet.
  A guess that is too high costs a tenth of a second at half speed. One that is too low fails a third of the first orders.
- **Telling peers was a load of its own.** Each of 256 neighbours woke four times a second to see whether its machine's gap had changed.
- **An exponential gap rose too slowly.** At twice the capacity it took 0.7 s, and the lines held that much work.
- **A gap must not be wider than all flows need.** With 12 flows it overshot to 16 s, and a virtual hub stood idle for half of the time.
- **An order counts when its turn comes.** Counting it when it booked made orders seem cheap in the first 0.1 s.

## Following CPU time, and not lateness

At first the cost followed the timers' lateness directly. Lateness is flat and then steep, so the nodes' share of the machine swung between 33 and 63% once a second.
CPU time is linear in the rate. So the cost now holds the CPU time at an allowed share, and lateness moves only that share, slowly.

Timers were also blind to part of the machine. On 32 cores, with nodes at full priority, the load generator once ran 3 s late while the nodes kept admitting, and half of the
orders failed. So late heralds and late applications count too. Each counts only beyond its path's least delay, so a distant station does not look like a lack of CPU.

| `tidewater --scale 0.16 --load 20`, nodes at `nice` 4 | Orders a second | Kept |
|---|---|---|
| The cost follows the hand-overs' lateness | 278 | 98.8% |
| It follows the CPU time | 328 | 99.3% |

| On 2 cores, side by side | A limit of 0.7 ms | 1.1 ms |
|---|---|---|
| `overload` | 149 a second, 99.3% kept | 188, 97.4% |
| `tidewater --scale 0.07 --load 20` | 69, hand-over p99 14 ms | 67, 23 ms |

The lower limit ships. It leaves a quarter to a third of a full machine idle.

We also tried leaving the share alone while the nodes exceed it, so that a flood's first orders would not cut it. That gave 278 and 312 a second, against 339 and 296 without.

## How it levels off

| Offered | Fulfilled a second | Kept |
|---|---|---|
| `tidewater --scale 0.16` at loads 4, 20 and 40 | 241, 256, 208 | 99.0, 99.7, 99.5% |
| One process of a hub with 32 links, on its own core: 750, 2,000, 6,000 and 25,000 a second | 768, 683, 606, 393 | 99.9% or more |

In the last of those the load generator took a third of the machine, and the machine's gap was the limit.

These are single runs of 6 to 8 s on 32 cores, with a new seed. Every audit was clean.

| Scenario | Stored orders a second | Kept | Hand-over p99 | Idle cores |
|---|---|---|---|---|
| `tidewater` | 438, and none refused for `cpu` | 99.6% | 2.2 ms | 28 |
| At load 10, while the host withheld CPU time | 1,561 | 98.8% | 14 ms | 7.6 |
| At load 20 | 1,833 | 98.7% | 17 ms | 6.9 |
| At load 40 | 1,542 | 99.2% | 16 ms | 7.2 |
| `exchange`, with eight workers | 2,004 | 99.9% | 7.4 ms | 19 |
| At load 3 | 2,894 | 99.6% | 24 ms | 10.5 |

## What is left

- **The limit is an order's own cost.** In a profile on 5 cores, nodes spent only 1.12 times as much for each fulfilled order at load 20 as at load 2. On 32 full cores they spent 8 ms.
  5,000 orders a second would need 3.5 ms.
- The first guesses are constants. They matter for about the first second of a flood, which serves a fifth to a third fewer than later ones. On 32 cores, 2 to 7% of the orders of the first 0.1 s still fail.
- At `exchange --load 3` the rate still swings by a fifth, about once a second. We suspect that the peers' gaps lapse together.
- Every order books the same cost, whatever its kind.

## How a flood broke `share_denied`

The audit reported it once, in a run whose records are lost, and eight further runs of that code did not. So this cause is read from the audit's rule, and not from a record.
Orders that are refused for `cpu` are not owed service. On a flooded hub the only owed orders are then those that were admitted, unanswered or refused as `link_down`. Our runs had up to
3,800 unanswered ones, and one had 2 owed orders, both unserved. Six of those on one link are a violation. So the remedy is that every order gets its answer in time, and the last runs above had none unanswered.
