# Telling a constant delay from jitter

**The problem.** One millisecond of delay between the nodes and their station took `fleeting` from 0.93 to 0.35 of its orders, where 0.90 is possible. At 2.5 ms it served none, of a possible 0.50.
Its pairs last 3 to 16 ms, so every tenth of a millisecond of margin counts. The plan treated a fibre's delay as if it varied like software.

All figures are from virtual time, with the delays of a fast machine unless the text says otherwise. Each is of two to four seeds of 20 s on five links. So 0.005 is noise, and at 2.5 ms 0.02 is.

## What each change gained

| Change, on top of the last | 1 ms | 2.5 ms |
|---|---|---|
| 0.5.0's rules | 0.353 | 0.001 |
| Delays are not rounded to steps of 26%, and rest on 128 samples | 0.397 | 0.001 |
| The hand-over's tail, the guess at a herald's delay and the margin's rounding leave out the constant part | 0.833 | 0.176 |
| A margin may exceed half of a pair's life, if a hand-over needs that | 0.837 | 0.250 |
| The device is asked for the time every 100 ms, where pairs last under 20 ms | 0.852 | 0.278 |
| The guess at a herald's spread comes from the round trips' own range | 0.846 | 0.285 |
| A busy link no longer pools its applications' hand-overs | 0.846; 98.8% kept | 0.342; 97.0% kept |
| The least tail is 0.15 ms and not 0.1, and the guess has twice the range (chosen) | 0.840; 99.2% kept | 0.320; 98.0% kept |

- **The clock was a surprise.** A node knows the link's clock from its device's answers, and doubts it by 0.4 ms more each second. With set timers the device hardly ever answers.
  On a short path the station's datagrams cap that doubt. On a long one it reached 0.5 ms, and came out of every pair's life. Asking gains 0.006 even with no delay.
- **Pooling was a patch for noise.** Each estimate rested on 32 samples, so a busy link used one typical hand-over for all applications. It took any within 30% of the total for typical, which at 2.5 ms is the whole margin.
  With steady estimates it gains nothing on `overload` and `uneven`, and it went.
- **The last row is a trade.** With a least tail of 0.1 ms, a standing order with a late reader lost one more period in forty. With the plain range, a first burst on jittery datagrams failed 7% of its orders.
- With the slower delays of a busy machine and no fibre, `fleeting` rose from 0.70 to 0.78.

Three fresh seeds of the final code gave 0.844 with 99.0% kept, and 0.320 with 97.3%. So both targets, 0.85 and 0.35 with 98% kept, are still missed.
The bound of 0.50 promises nothing. At 2.5 ms a set takes 40 ms on average, so only an order that has just come has a chance of 0.95, and the link idles until one does.

## Tickets in the plan

An order on a ticket has no sync among its delays. Nothing else in the policy knows of tickets, except that a grant which is held back pays for the sync after all.

- **A refusal must open a book too.** Books were opened only by admitted orders. A client whose deadline only a ticket could meet was thus refused for ever.
- Tickets met the targets for slow disks by themselves, so an order without one still begins its sync only when it is admitted. The table has the slower delays of a busy machine.

| Scenario | Share | Kept |
|---|---|---|
| `overload` | 0.954 | 98.9% |
| with syncs of 40 ms | 0.949 | 98.8% |
| with stalls of 200 ms | 0.954 | 98.9% |
| with syncs of 8 ms, 2.5 ms of delay and 5% loss | 0.915 | 98.8% |
| `crowded` with syncs of 40 ms | 95% of modest orders | 99.6% |

With a fast machine's delays, the mixed condition gave 0.944.

A quarter of `field` lost 3 of about 12,000 orders. One met a cut, and two were their clients' first orders, which have no ticket, during a stall.

## Planning was on the short orders' path

On real processes, judging an order of 12 ms took 0.8 ms, of an opening of 2.2. Any change of a delay made a new plan for a tight order, and a refusal made four.

| Change | Effect |
|---|---|
| A short order reuses its flow's last plan while its two steps are within 4% | New plans in `quick` fell from 2.7 an order to 0.5. |
| An idle link reuses a plan that would still be sure with an eighth of the deadline gone | In `town`, 8% of the orders found their shape outdated, where 66% did. |
| A short order's margin is no wider than a memory's pairs are staggered | The station need not empty the memory first. With a busy machine's delays, 67% of the 9 ms orders are served, where 2% were. |

On 32 quiet cores, `quick` then fulfilled 98.6, 99.94, 100 and 100% at 9, 12, 17 and 25 ms, with 99.8% kept and a clean audit. With tickets but without this file's changes it was 0.4, 45, 99.0 and 100%. Each is one run.

Narrowing every tight order's margin to avoid the emptying was tried too. It gained nothing in `town`, as the station now leaves a memory alone that has the set ready.

## Tails of refusals

| After | The tail | Its cause | The mend |
|---|---|---|---|
| A stall of 300 ms, without tickets | A fifth of the 20 ms orders for 2 s, at 100 a second | The unanswered orders counted as broken promises, and their application had to rest. | They were told no chance, so they count for nothing. |
| A cut of 50 ms | Up to 27 ms | The station seemed silent until its next repeat. | A short order probes it, and waits for the answer. |
| A slow reader's worst spell | Its tight orders on a busy link, for seconds, in one life of ten | Those refusals named the queue, so nothing timed the reader again. | It is timed again if its closing takes half of the deadline. None of 80 lives then failed. |

We first blamed the timing of the opening for the first of these, and changing that alone moved nothing. A darkness already cost only the orders that could not outlast it.
