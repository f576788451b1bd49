# Where a full link's time goes

## The problem

On real processes, 26d6da29 missed its targets for `overload`, `rough`, `uneven`, `fleeting` and `crowded`. We wanted to know what each lost percent was spent on.

## The account

The records of a run give each set's hand-over, how long its qubits stayed taken beyond the hold, and how much life its oldest pair had left. We put those times into the
simulation that gives the physical capacity, one after another. The figures are parts of the capacity, after the changes below, on an idle machine of 32 cores.

| Loss | `overload`, 20 s | `uneven`, 10 s | `fleeting`, 8 s |
|---|---|---|---|
| The capacity is estimated from 4,000 sets, and 100,000 give less | 0.003 | 0.002 | −0.002 |
| Qubits stay taken about 0.9 ms beyond the hold, for the hand-over and the release | 0.007 | 0.020 | 0.014 |
| Pairs are not used in their margin, taken as 1 ms | 0.001 | 0.011 | 0.073 |
| Sets are made, but their hand-over is missed | 0.000 | 0.003 | 0.005 |
| The run's last 0.15 s, in which the queues empty | 0.008 | 0.015 | 0.009 |
| The rest, by subtraction: pairs expire while the link has no order | 0.019 | 0.029 | 0.206 |
| Fulfilled | 0.962 | 0.920 | 0.695 |

`fleeting` offers only 0.8 of its capacity. Test pairs took under 0.001. An order that fails at its deadline costs nothing, because its pairs go to the next.
A link has no order for 8 to 12% of the time in the first two, and its warm memory saves most of that.

Virtual time differs for two reasons. `benchmarks.policy.goodput` leaves out the run's end. And its hand-overs have a short tail, whereas one real hand-over in a hundred takes four
times the median. The tail sets the margin: virtual `fleeting` fulfilled 90% of its orders with a median of 0.4 ms and a 90th percentile of 0.6, and 80% with 0.6 and 1.15.

## What each change gains

These are virtual runs with the slower of those hand-overs, of 20 s on two or three seeds. Differences under 0.003 are noise, and under 0.007 for `fleeting`.

| Change | `uneven` | `fleeting`, of orders | `overload` |
|---|---|---|---|
| Before | 0.914 | 0.799 | 0.959 |
| Only set timers on memories that refill quickly, if their sets are old | 0.923 | 0.799 | 0.959 |
| Only narrower margins: a miss costs 4 to 8 orders, and may use half of the allowed risk | 0.918 | 0.839 | 0.961 |
| Both, with a miss costing 5 orders | 0.923 | 0.835 | |
| And one estimate of the hand-over for like orders | 0.929 | 0.848 | |
| As shipped, where a busy link also passes over no old pair | 0.927 | 0.850 | 0.963 |

Each application's estimate of its hand-over rests on 32 samples. So each order had its own margin, and with it its own set timer. The devices make no pairs while
their rules differ, which was 0.8% of `fleeting`'s time, and is now 0.2%. An order also needs a third as many new plans.

The price is in missed hand-overs. `fleeting` keeps 98.4% of its admitted orders where it kept 98.8%, and `uneven` 98.5% where it kept 98.6%.
Set timers also took mix 9190, whose hold outlasts its pairs, from 0.02 of the ideal to 0.75.

On calm links, an easy order now keeps its plan when the delays shrink. That saves 15% of the plans at ten times the metro's load.

In `tidewater-serial`, one key order in a hundred was refused because an order of 5 s could not afford its line. Such a line now starts after the queued orders, and none of 1,000 is refused.
Runs of 8 s still show 1.6% off pace, because cancelling a key order loses its open batch of up to 3 s. A run of 20 s showed none.

## On real processes

Three new seeds ran on an idle machine of 32 cores, and every audit was clean. `uneven` and `fleeting` ran in turn with 26d6da29, and the other earlier figures are from another day.
The later commit also has quicker hand-overs, so not all of the gain is the policy's.

| | 26d6da29 | 75b620bc | Kept | Target |
|---|---|---|---|---|
| `overload`, 20 s | 0.948 to 0.954 | 0.959 to 0.963 | 98.8% | 0.96 |
| The same at `--load 2`, 12 s | 0.967 | 0.976 to 0.979 | 98.1 to 98.3% | 0.98 |
| `rough`, 12 s | 0.937 to 0.942 | 0.956 to 0.957 | 98.5 to 98.7% | 0.94 |
| `uneven`, 10 s | 0.888 to 0.906 | 0.909 to 0.938 | 98.4 to 99.1% | 0.93 |
| `fleeting`, 8 s, of orders | 73 to 78% | 87 to 89% | 98.4 to 98.7% | 85% |
| `crowded`, 12 s, and its modest orders | 0.78; 92 to 94% | 0.784 to 0.789; 93 to 95% | 99.4 to 99.6% | 0.8; 95% |

`crowded` places no stored order in its first 0.5 s, which is 4% of such a run.

## What failed, or was not worth it

| Tried | Result |
|---|---|
| A miss costs 2 orders, and may use all of the allowed risk | 0.005 more, but twice as many misses. |
| Rounding the set timer to an eighth of the life | The rule hardly changed, but `uneven` lost 0.006 to timers that fired too soon. |
| Six waiting orders, which wait longer | 0.002 more on `overload`, and 0.1% fewer kept. |
| Treating a link as full from its first order | 0.005 more in the first 2 s, which is nothing in a run. We had expected the start to matter. |
| Modest orders also wait for a safe place | `uneven` keeps 0.35% more, but only by refusing orders that were within their share. |
| A flow with three orders outstanding waits for a safe place, like a flood | `crowded` gave 93.9% of modest orders in runs of 10 s, against 93.8%. |
| Letting lone pairs wait for 0.85 of their life | 8% fewer heralds in the metro, but half the slack for a stall. |

## Storing on between two orders

Beside a flood, `crowded` admits each order just as the last one ends. Its devices went over to the key order for that millisecond or two, and back, and paused for 1.1% of the time as they did so.
If other orders are waiting when the lead makes a grant, the ends now go on storing for twice the arming time after its last pair. That saves about a third of the changes.

| `crowded` | Before | After |
|---|---|---|
| Virtual, 8 seeds of 20 s: share of capacity | 0.8022 | 0.8035 |
| Its modest orders, and kept | 96.0%, 99.5% | 96.1%, 99.5% |
| Real, 6 links for 30 s, side by side on three busy cores, six seeds | 0.727, 0.749, 0.748, 0.728, 0.704, 0.626 | 0.728, 0.756, 0.758, 0.738, 0.676, 0.632 |
| Real, all 16 links for 20 s, in turn on 14 free cores, two seeds | 0.790, 0.789 | 0.792, 0.788 |

So the gain is within the noise of real runs, and `crowded` still misses its 0.8. Its key order takes 0.18 of the link, so its ceiling is about 0.81. A third seed on the free cores is left out, as the host withheld a sixth of the machine.
The runs on busy cores had hand-overs of 1.3 to 2.9 ms, and the fifth lost ground for a reason that we did not find. Storing on after every grant of a full link, whether or not an order waits, gained nothing in two seeds.

## Why admission cannot raise `overload` further

These are three virtual seeds of 20 s, with hand-overs of 0.7 ms. No choice of who waits, or for how long, moves the goodput. It only changes how many admitted orders fail.

| | Share of capacity | Kept |
|---|---|---|
| As shipped | 0.9577 | 98.66% |
| A flood also takes risky places | 0.9575 | 98.44% |
| An order may wait until 40% of its time is left | 0.9577 | 98.59% |
| Six orders wait | 0.9577 | 98.48% |
| An order waits even if that is nearly hopeless | 0.9575 | 98.64% |
| A miss costs 3 orders | 0.9580 | 98.68% |

The link runs dry when no order has come for about 80 ms. An older order could then still succeed, but with less than its confidence, so only a broken promise could use that time.

## What is left

- `fleeting` refuses 1 to 3% of a short run's orders for `delay`, all in its first second. On a busy machine, the cause was round trips that had been timed while the network started.
- A flood passes for modest during about its first 0.5 s, and gets two orders into the queue. Such queues account for a fifth of `crowded`'s refused modest orders. Most others meet a set that is slow to come.
