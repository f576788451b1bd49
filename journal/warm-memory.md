# Warm memories, with cut-off timers

*This describes memories kept warm by the lead's plans, which the devices' own rule has replaced. Commit c0a837b has that code.*

`tidewater` fulfilled 96.1 to 97.3% of its possible stored orders, against an aim of 97%. In the link
model, 81% of the loss was sensing orders refused as `overloaded`, 13% sensing orders that failed,
and 6% one-by-one orders. Two thirds of those refusals had a chance near 0.9 or 0.95. Three quarters
were on links with over 2 sensing orders a second: an order had come while another was gathering.
So the cure is to finish the first one sooner. [Warm memories](scheduling.md#which-links-are-kept-warm)
do that, but cost messages all the time, as the lead had to drop each old half.

## Options

The link model, on the sensing links of `tidewater`, three seeds. A run has about 28,400 possible
orders in all. Cores are those of the messages, at their rough prices.

| Variant | Orders lost a run | Cores | `overload`, share of orders |
|---|---|---|---|
| Before | 766 | 1.71 | 0.6165 |
| Before, with every herald at once | 760 | 2.22 | |
| Timers on an idle memory only, at 0.3, 0.5, 0.7 and 0.9 of a life | 735, 637, 576, 548 | 1.58 to 1.63 | 0.6144 at 0.9 |
| Timers gather every set too, and the lead never watches | 597 | 1.14 | 0.6101 |
| The same, with chances that ignore the warmth | 686 | 1.13 | |
| Timers gather a lone set only, and the lead never watches (3621c35) | 594 | 1.18 | 0.6142 |
| **The same, and it watches links that are 60% busy and refusing** | 564 | 1.26 | 0.6171 |

The last figure is from a run that watched from 25% and gathered every set; under overload both watch.

- **Gathering** saves the CPU. Without it a set still needs its reports and drops, and one more plan.
  With it, a sensing order is one plan, one report and one commit.
- **Watching stays.** Without it `overload` loses 0.004 of capacity. It is also what a station of
  version 0.1.0 gets, and the only warmth beside a measured order.
- **Measured orders go first.** Warming their links too saved 18 orders a run, and took five sixths
  of their pairs.
- **A plan takes the youngest halves and resets the rest.** Pair IDs then still rise with attempt
  times, and the lead knows that the memory is empty after each herald.
- Looking at the memory before a refusal was not tried. It would slow the answers that set the p99.

## Results

On a virtual clock, at full size, seven fresh seeds. Other work landed between the two columns too;
the first commit alone gave +0.5 to +0.8 points on each of five seeds.

| `tidewater` | Before | After |
|---|---|---|
| Possible stored orders fulfilled | 96.1 to 97.3%, mean 96.8% | 96.8 to 97.9%, mean 97.4% |
| Seeds at 97% or more | 2 | 6 |
| Kept | 99.55 to 99.70% | 99.74 to 99.79% |
| Wait, p50 and p99 | 44 and 153 ms | 12 and 136 ms |
| Failures, against the sum of the stated risks | 697 of 928 | 458 of 783 |

`overload` fulfilled 0.627 of its orders before and after (four seeds). The first commit took `busy-hub`
from 97.8 to 99.0% and `storm` from 96.5 to 97.2%, and left `crowded`, `patchwork` and `bursts` within
0.4 points. On real processes at `--scale 0.3`, on six CPUs of a busy machine, it took three seeds from
95.9, 98.4 and 97.8% to 96.9, 98.7 and 98.6%. Cores went from 1.59, 1.65 and 1.49 to 1.45, 1.43 and 1.54.
All eight mixes of an old or new lead, follower and station fulfilled 40 orders of 40.

A warm link costs the simulator nothing while idle, and 10 to 110 µs when its next order comes.

A pair under a timer is heralded only when an order asks for it, and `heralds_per_s` counts it then. For a while it
also counted the pairs that expire while a set is gathered (6c115f5), which gave 10,601 on one seed, against 10,521
before. They are never heralded, so that went. Counting by attempt time, which leaves out every pair made before its order,
gave 9,253.

## Wrong guesses

- **That warm is never worse than cold.** Halves that start together stay in step, so a set that needs
  most of the qubits does better from an empty memory. Each shape's two waits are compared first.
- **That a memory has settled after one cut-off.** Where it fills fast, its first halves also expire
  together: a stated risk of 0.03 was up to 0.18. The chance now waits (rate × cut-off)² cut-offs, and
  the worst of 200 shapes was 0.04.
- **That a burst would gain.** On a virtual clock it did. On real processes `hub` fell from 94% to 72
  and 82%, with 200 one-sided pairs: every link handed over inside the burst, with old halves. A process
  whose orders come in bursts now starts cold (bbbf675). It then matched a build without timers to within
  the machine's noise, which was large; four of four short pairs of runs were 2 to 6 points lower.
- **That one cut-off would do.** A ready set was then often near its end, so a stalled machine left
  more pairs one-sided. Gathering needs the whole life, but an idle memory does not:

| Idle cut-off, as a share of a set's | Orders lost in 40 s | Pairs of sets committed a second with under 10 ms left | Under 20 ms |
|---|---|---|---|
| No timers (one seed) | 532 | 230 | 556 |
| 1 | 390 | 375 | 830 |
| 0.85 | 411 | 269 | 722 |
| **0.75** | 417 | 257 | 634 |
| 0.6 | 461 | 238 | 585 |
