# A measured order's waits for disks and messages

## The problem

If syncs or messages took most of a measured order's time, its stated chance was known to be up to 0.2 too high. We drew 530 conditions in the virtual cluster: slow disks at one end or both,
other links' traffic, delays, loss, and networks whose every hop takes 1 to 12 ms. Each had 80 orders. We recorded how long each order took and which delays the lead had measured for it,
so that any rule could be judged at every deadline without another run. The real excess was larger, and had five causes.

| Cause | Greatest excess |
|---|---|
| A channel's usual round trip is a median that leaves out any sample 3 ms above the quickest. On an uneven network that is far below the mean, and the order needs over four trips. | 0.58 |
| The device's outcomes can come just after their commit. The seal then waits for the outcomes' sync. The median of the saves missed that one long wait, and so did the syncs that only time an idle disk. | 0.50 |
| Evenly spaced records of other links never wait for each other, so the disk seemed idle while it was busy half of the time. | 0.37 |
| Round trips were rounded by up to 12%, and the hop from the follower to its device was short-counted. Injected delays spare that hop, so no test saw it. | 0.31 |
| The plan let an order be lucky with its syncs, which have a hard least time. | 0.17 |

## What we chose

- `policy/measured_waits.py` counts the order's real hops. It uses the mean and the deviation of the last 32 round trips, rounded up to a quarter of a millisecond.
- `Saves` gives a mean and a deviation too. Only a measured order's own syncs count as they were. Any other urgent sync counts as if it had waited for the part of the time that the disk was busy.
- Only the pairs can be lucky. If the mean waits alone outlast the deadline, the chance is 0.

| | Conditions | With an excess over 0.1 | Greatest excess | Deadline for a stated 0.95, over the true one |
|---|---|---|---|---|
| Before, with slow disks or injected delays | 430 | 15 | 0.50 | 1.28 |
| Before, with every hop slow | 60 | 30 | 0.58 | 1.12 |
| After, with both kinds | 460 | 0 | 0.05 | 1.22 |
| The same on fresh conditions, as shipped | 230 | 0 | 0.07 | 1.21 |

The last column is the median. Luck alone moves a share of 80 orders by 0.05. The last two rows are judged more strictly, as they leave out the orders that would have been refused. One factor was chosen on the third row's conditions.

## What failed

| Tried | Result |
|---|---|
| Taking the network's unevenness from the gap between the usual and the quickest trip | That gap is at most 3 ms, so the excess stayed at 0.6. |
| Only the channel's own seven trips, or 16 saves | The orders that get in are those whose estimates were low by luck. Their excess was up to 0.23. |
| Adding an eighth to the mean of the saves | A steady disk's orders were refused with 30% of their time to spare. |
| Estimating the wait of every sync from how busy the disk is | An order's own syncs follow each other closely, so an idle disk seemed half as quick. |
| Taking two slow saves for a new spell | One slow sync makes two, so an uneven disk's waits swung between 28 and 140 ms. Mix 9340 got 0.635 of the ideal, and gets 0.672 now that a spell needs two slow syncs. |

## What is left

An order now waits for [one or two syncs](brief-streams.md), and the plan counts those. We did not repeat the 530 conditions for that.

The chance is too low for deadlines within about a fifth of the time that the order needs, and can be 0 where nearly all such orders would be fulfilled.
