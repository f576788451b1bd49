# Fairness

*This describes the planner, which `policy/` has replaced. Commit c0a837b has that code, and `benchmarks/planner/`.*

Admission by chance alone is first come, first served, so a flood wins. Figures are from
`benchmarks/planner/fairness.py` and the link model: the share of a modest application's orders
that are fulfilled, where 99% is what it gets alone.

## Room, not rations

A token bucket for each flow would hold a flood to its share, but the modest flow's order would
still find the queue full, and an unused share would idle the link. I did not build it. Instead an
order from a flow over its share is admitted only if the next order of a flow that has had less
would still get in. That probe goes through the ordinary admission code, so it works for any shape.

## What went wrong on the way

| Problem | Before | Change | After |
|---|---|---|---|
| The two ends of an overloaded link drifted apart by chance, and were refused for each other's sake | 1,953 refusals in 200 s, and 0.003 of capacity | The tolerance grows by three standard deviations between flows that ask alike | 2 to 15 in 120 s |
| A hot metro link left room for a flow that came every few seconds | up to 220 such refusals on one link in a minute | Probe only above 1.3× demand | 10 in four whole runs, though most became plain `overloaded` |
| A flood of short measured orders counted as bookings, and needed to leave no room | 6% | They compete as stored orders do | 94% |
| A flood used up the slack that patient orders had kept for others, in a crowd of mixed shapes | 75% | It passes only orders with a fifth of their time and 200 ms to spare | 87 to 92% |
| Short measured orders were served at the last moment | 198 of 289 stood still for over 6 s | They are owed a pace, and share unless time is tight | 28 to 53 of 300 |
| A flood with 5 s deadlines filled the queue | 89% | At most 48 queued before it is refused | 99% |
| On a link that takes one sensing order at a time, a flood was let in whenever the queue was empty | 40% | Only once the warm memory nearly has its set | 86%, with 11.3 orders a second in all against 15.4 |

The crowd of mixed shapes and the marginal link showed only on real processes, under the workload
in `checks/independent`. I had believed that on a marginal link one must choose between the modest
flow and a full link. The warm memory gives most of both, because it gathers the flood's pairs with
no order in the queue.

## The crowd on a marginal link

With both together, real processes fulfilled 73% and 76% of the modest flow's orders in two runs of
60 s. The log of its refusals showed that the flood was the lesser cause. Small flows' holds and
measured orders stood in its way, because room was left only for flows that had had *less*, and the
modest flow had had more than they. So I put that check's workload through the link model (16 seeds
of 60 s, 2.5 ms hand-overs), where it gets 90.7% alone.

| Rule | Modest orders fulfilled | Kept? |
|---|---|---|
| Before | 81.9% | |
| A flow within its share is not refused for reserves or for keys | 82.1% | yes; it adds 1 point to the rule below |
| And flows over their share yield, though within their max-min part | 83.2% | no |
| And those leave room for every flow within its share | 84.2% | no |
| Instead, *every* flow leaves room for every flow within its share | 88.0% | yes |
| With a stricter probe for floods, and the yielding above | 88.6% | no, within the noise |
| Large measured orders also excused their reserves | 81.1% | no |

The link delivered 156 pairs a second against 157. Small flows with long holds pay: those two kinds
fell from 53% and 58% fulfilled to 52% and 55%. The first version had three faults. It cost 0.003 of
capacity in `overload`, whose two ends protected each other, so flows that ask alike and exceed their
share are exempt. It shut a hoarder out for good, so a flow yields only once it has had half as much
as the other. It left one key order in 1,000 off pace, so keys still hold back a modest flow on an
uncontended link. The result is 88.2% in the model, and 85% and 86% on real processes with seed 13
(60 s and 100 s), but 78% with seed 14, which I have not diagnosed. In the model, over half of the
refusals left are for the flow's own earlier order.

## Taking pairs late

An application that takes its pairs just before T holds qubits whatever its `hold_ms`. Beside one,
46 of 173 sensing orders were admitted and 20 failed, against 0.7 predicted. The lead now adds a
flow's recent overstay to its holds, and the hoarding rule does the rest: 163 admitted, none failed.
My first version took the median of the lead's own releases. It missed an application that was late
only at the follower (40 of 59 failed) or one time in ten (12 of 97). So the follower reports late
releases, and the second longest of 16 counts: 1 of 166, and 1 of 165.

## Standing still

Shares by deadline left a measured order with a far deadline silent for up to 25 s, since a turn
needs every stored order's consent. Now one pair goes first after 4 s, without asking, and the
forecast takes such pairs off every order's time. In `checks/independent`, silences over 7 s fell
from 18 and 12 in two runs to none. In `tidewater-serial` the longest fell from between 5.5 and
7.3 s to about 4 s. The price shows beside a flood of short measured orders, each owed its pair:
the modest flow gets 93% where it got 96%.

## Bookings

Pure deadline order would put a three-hour key order off until its last minutes, leaving no slack
for a fault and then closing the link to everyone. A fixed reserved rate would refuse short orders
that fit. So the deadline test is the guarantee, and a pace is enforced only on flows over their
share: the others may borrow from a key order's slack. In `tidewater-serial` all 1,000 key orders
are on pace, and 99.3% of the possible stored orders are fulfilled.

## Hoarding

The rule is harsh: beside a sensing application, one that holds 8 of 20 qubits for 100 ms gets under
one order a second, though the link is mostly idle. Twelve qubits cannot gather 8 pairs in time, so any
more would come straight out of the other's orders.

## The cost of saying no

A refusal with a full set of checked counter-offers takes about a millisecond, and the slowest
answer on a queue of 128 to 160 mixed orders took 15 ms. Forecasts that start alike now share their
steps, a long queue gets one probe, and a flood's repeats get a standing answer for up to 40 ms.
The slowest then took 6.4 ms, and the median in the mixed crowd fell from 1.05 ms to 0.32 ms.

## Refusals with nobody to serve

At ten times the metro's load, 16,000 sensing orders were refused `over_share` at a chance near 1. The
link model showed the same. Most were on links asked for 2 to 10 times their capacity, where they would
have been refused anyway. The loss was elsewhere: key orders that need 5 pairs a second were getting 20
to 70. A short measured order in front counted as blocking them, which built a debt, and a memory beside
a key order was warmed only in part, so a flood that waited for most of its set waited long.

| Variant (half of the links, seed 1, 20 s, 1.7 ms hand-overs) | Stored orders fulfilled | Keys on pace |
|---|---|---|
| Before (a2db86f) | 0.748 | 247 of 247 |
| No room left for any flow | 0.754 | 247 |
| Nor any debt to keys | 0.761 | 247 |
| Keys that are ahead leave the gaps to the memory; one account for all measured orders | 0.762 | 247, but a test's key got 98 pairs of 139 |
| Long and short orders have an account each, in link time | 0.761 | 245 |
| The accounts are corrected by the pairs that arrive | 0.760 | 247 |
| **And a memory is warmed fully or not at all** | 0.760 | 247 |

Part-warming cost `crowded` 0.02 of capacity once keys were paced by their pairs, and took a plan for
every drop, so it went. The price is that a key order on such a link takes about as long as it is allowed.

Looking for the same kind of fault found a worse one. Where the link takes one order at a time and the
memory cannot gather it (50 pairs in 400 ms), a flood was held to half the use of the smallest flow:

| The other flow | Link's pairs a second, before | After | The other's orders fulfilled |
|---|---|---|---|
| Ordered for 3 s and left | 5 | 152 | the same |
| One order in 10 s | 17 | 102 | 85% to 59% |
| Four in 10 s | 32 | 57 | 91% to 85% |

Both promises cannot hold there, so the idle time is now bounded by what the other flow asks for.

## The crowd again

The model gave the modest flow 89% where real processes gave 83%. Two things were missing from it:
applications that take up counter-offers, which fill a deadline to the brim, and their own slowness.
With both it gave 86.7% (48 seeds of 60 s).

| Rule | Modest | `tidewater --load 10` |
|---|---|---|
| Before | 86.7% | 0.757 |
| The probe must pass with half its spare chance | 87.2% | |
| Every flow over its share is probed | 86.6% | |
| Both | 87.8% | 0.749 |
| **Both, only for flows that are owed 6% of the link** | 88.1% | 0.757 |

Long measured orders are exempt, or 2 of 485 key orders were refused. Exempting every order that the
probe could pass gave 87.3%. Probing flows within their share too gave 78% in the plainer crowd: the modest flow then yields itself.
Real processes went from 83.0% to 86.6% (418 and 449 orders). Nearly half of what is still refused
collides with the flow's own earlier order.

## Standing still behind an urgent order

A starved order's pair shared the first rank by its ordinary weight, which can be 4 against 65,536. So
it waited for as long as an urgent measured order went before a stored one, 10 s in the regression
test. It now has full weight for that one pair.

## What protection costs

`overload` has two like applications on a link. With unlike ones the link gives less, because a flood may not
fill the queue: 0.85 of capacity at 1.5× when one asks for ten times what the other does, against 0.93. The fifth promise
rules out letting the modest order push an admitted one aside. So I varied the chance that the probe must keep
(link model, 2 ms hand-overs, 300 s):

| The probe keeps | Capacity at 1.5× | Modest orders | Capacity at 3× | Modest orders |
|---|---|---|---|---|
| **Its confidence and a margin** | 0.849 | 96% | 0.956 | 94% |
| 0.95 | 0.860 | 96% | 0.959 | 93% |
| 0.88 | 0.886 | 90% | 0.963 | 82% |
| 0.75 | 0.911 | 78% | 0.967 | 64% |
| Nothing | 0.930 | 65% | 0.969 | 40% |

The second row looked free at 1.5×, so I dropped the margin below 2.2× (f55ec00). Over eight seeds it gained 0.006 to
0.010 of capacity, and the modest flows lost 0.5 to 1.8 points, to under 90% in a crowd of six. It only moves along the
curve, and their share is a promise, so the margin stays.

## Why the check's modest orders were refused

Check 5.5 broke in five runs of seven. We guessed that faults poisoned the node's estimates, and logged the inputs of
every answer to the modest application. The guess was only a small part of it.

| Cause | Evidence | Change |
|---|---|---|
| Another application took its pairs late. Its misses set the link's surprise to 8, and so every margin to 1.5. | 28 of 41 lost orders in one run | An order leaves out the other application that has missed most. A set tried smaller margins on any machine, which was [taken back](separate-machines.md). |
| The order came while another was being served, often its own flow's. Its chance of 0.90 to 0.95 was true. | Two thirds of the lost orders on a quick machine | It waits for that order, and is judged again. In the link model 90.1% became 93.2%, and 82.9% became 89.3% with 2.5 ms hand-overs. |
| A stall doubled the slowest hand-over for up to 45 s. One commit that a paused lead freed late counted twice, and added 2 s to a flow's holds. | 88% for 30 s after a pause, on a virtual clock | Both are forgotten, and it gets 99%. |

Runs of 100 s on 8-core virtual machines, whose speed fell by half during the hour. Seeds are from 22,200,101.

| Calm modest orders fulfilled | Before (0308052), same seed and machine | After |
|---|---|---|
| A fault a second | 73% | 83, 86, 87% |
| `--fault-gap 3` | | 84, 87% |
| With datagram faults | | 95, **56%** |
| With disk faults too | 82% | 88, 75% |
| `--hub --fault-gap 3` | 75, **48%** | 90, **65**, 77, 86% |
| `--hub` | | 75, 68% |

The first figures on the right are those of the seeds on the left. Bold runs broke the check. With every process slowed by a trace hook, one seed went from 67% and 41% to 88%, and on
2 cores one went from 78% and 71% to 94%. On a slow machine with that hook as well, runs gave 36 to 65%.

Chances held in all of the table's runs, but with less to spare: failures were 0.94 of those allowed for, and had been about 0.8.
Two slow applications on one link now learn apart. In the link model they fail 283 orders where 125 were stated; it was 280 and 152.

| Tried | Result |
|---|---|
| Any order but a yielding flood's may wait (7eaa9d9) | The answers' p99 in `overload` went from 4 ms to 40, for no more orders. |
| Waiting longer, or with any chance over 0.1 | No gain. |
| A flood waits for a fuller memory | Up to 1.5 points, for a fifth of the flood's orders. |
| A wider allowance for luck, or a stronger prior on a calm machine | Chances for slow applications became less true, and their test failed. |
| Cutting floods to about one order a second | The hub's machine was no less crowded: its load is the applications'. |
| Counting a ping's waits for a CPU on top of the node's | At ten times the metro's load, about 15% fewer orders, and no more kept than noise explains. |

What is left is a machine with slow hand-overs over 10 ms. The order's chance alone is then about 0.97. Two or three misses of
its own multiply its risk for minutes, and refused orders bring no new evidence.

## Refused, with no way to recover

We guessed that faults caused the misses that shut the modest application out. A log of every miss said otherwise. On a
machine with slow hand-overs of 12 ms, 6% of the flood's and the modest flow's *calm* commits were missed, where the times
suggested 1%. A paused application causes no misses at all: its orders fail by their deadline. So the surprise was mostly
true, and the order's chance on an empty memory was about 0.94. A wider margin would trade those misses for as many late orders.

| Change | Gain | Cost | Kept? |
|---|---|---|---|
| A spell of misses in a row lapses, and lasts longer at each relapse | In the 10 to 60 s after an application was slow for 5 s, it gets 98% where it got 57% (virtual clock, 8 seeds) | In 300 s, one that always misses fails 17 orders, against 15.5. One that misses 30% fails 19, against 15 | yes |
| An exact Poisson test of luck, so that two misses prove less (9438502) | 81, 85 and 93% on real processes, against 87, 82 and 85% | Slow applications failed 3.4 standard deviations more than told, against 2.5 (link model, 24 seeds), and their test failed | no |
| Such doubtful misses count only as far as the order can bear | The same curve | The same | no |
| An order just short of its confidence waits for the warm memory, and is judged every 10 ms | 74.0% to 80.9% (link model, 12.5 ms, 32 seeds) | The answers' p99 in `crowded` goes from 7 ms to 15, or 8 with the last row | yes |
| Meanwhile the memory takes the gaps of measured orders | 83.4% | | yes |
| And is warmed on a strained node | One real seed went from 43% to 55% | `tidewater --load 10 --scale 0.1`: 0.735 to 0.706, and 0.690 to 0.724 | yes |
| And floods may not take those pairs | 1 point, within the noise | | no |
| Only for flows that ask for under a quarter of the link | The answers' p99 in `overload` is back from 21 ms to 1.5, on a virtual clock | | yes |

Calm modest orders fulfilled in runs of 100 s with `--fault-gap 3`, on 8-core virtual machines. Each pair ran on one machine, one
after the other. Bold runs broke check 5.5. Only seed 25,100,057 and the 95% had the last change above, and none had the work on lag.

| Seed | Faults | Slow hand-overs | Before (346d6b1) | After |
|---|---|---|---|---|
| 25,100,047 | plain | 7 ms | 88% | 90%, and 95% later at 5 ms |
| 25,100,057 | datagram and disk | 9 ms before, 8 after | 78% | 90% |
| 25,100,036 | datagram | 13 to 14 ms | **41%** | **55%** |
| 25,100,037 | datagram | 13 ms | **67%** | 73% |
| 25,100,038 | datagram | 14 ms | | 78% |
| 25,100,048 | `--hub` | 14 ms | **55%** | **61%** |

Fourteen more runs of 346d6b1 show that the machine's speed decides. They gave 93 to 95% at 5 to 6 ms, 81 to 87% at 7 to 10 ms, and
**44 to 65%** at 12 to 13 ms. With a hub they gave **28 to 57%**: that machine was full, and its ration refused up to half of the orders.

Chances held in every run, but on the slow machine failures were up to 1.9 times those allowed for, before and after. In `crowded`
the modest flows went from 90.2% and 90.5% to 93.1% and 92.0%, at the same capacity. The search found nothing in 4,000 seeds from 25,000,000.
`overload` is unchanged on a virtual clock. One real seed gave 0.937 of capacity before, and 0.931 and 0.932 after. In these
runs of 20 s, 2 to 5 sets were one-sided, where each run before had 1. That is too few to tell from noise, and I did not trace it.
