# Short orders on busy nodes

**The problem.** `quick --load 4` refused a quarter of its orders for `delay` with 45% of the CPUs idle, and at load 8 it served fewer. The targets were 90% at load 4, and 0.9 of that goodput at load 8.

## What the orders wait for

They wait for their own two nodes. A node is one thread, and the 25 of them were 45% busy on average, so the idle CPUs are of no use to them. Stations and applications were under 40% busy, and a process that woke waited 30 µs for a CPU.
An order of 9 ms has 6 ms, as its client gives up 3 ms early. It visits a node four or five times, and a node's run takes 450 to 580 µs. These are the lead's median figures for such orders at load 4, on 32 quiet cores, after the first two changes below.

| ms | On its way to the policy | Opening, and its spread | Closing, and its spread | Chance |
|---|---|---|---|---|
| Admitted | 0.41 | 1.50, 0.50 | 1.50, 0.83 | 0.976 |
| Refused | 1.18 | 1.50, 0.58 | 1.62, 0.92 | 0.907 |

So one wait behind another order decides it. Those chances are about true: 156 such orders failed, against 201 stated. No ticket book ran dry, and no order on a ticket waited for a sync.

Two things made the nodes' queues worse than they had to be.

- **Refusals fed the delays.** Judging a refusal took 650 µs, and an admission 270. It tried three narrower margins, made up to six more plans to name the cause, and searched for offers five times a second. At load 8, refusals took about 40% of the nodes' time.
- **A tail passed for a spread.** A node's line times only the waits of over 1 ms to be armed. Half of their slow figure was a floor under the opening's spread, which made that 1.7 ms on a crowded machine. The opening is timed as a whole, and has those waits in it anyway.

## The changes

| Change | Its own effect |
|---|---|
| A short order whose two steps alone rule it out gets its flow's last refusal again, with no plan (`policy/slow_steps.py`). | Judging such a refusal takes 50 to 140 µs. With the next row, load 8 went from 2,690 to 3,643 orders a second, and to 3,137 in a traced run. |
| The opening's spread has no floor from the line. | 36.6% became 40.7% with 20 s withheld from each run, and 77.0% became 78.1% beside the first change. Both are within the noise. A virtual test shows the mechanism. |
| A flow that has paid for a slow step skips the node's line again (`link/line.py`). | One step of 2 ms had sent all of its later orders through the line, for a mean of 0.56 ms. That was 17% of the orders at load 8, and is 3%. We could not see it in the goodput. |

At half of the size on 16 cores, the first two changes, with the library's repeats of the next section, took load 4 from 58% to 83%, and load 8 from 1,440 to 2,424 orders a second, in one pair each. Five later runs at load 4 gave 68 to 82%.

The final code then ran in turn with 0.6.0 on 32 cores, whose host was busy. A cell has the orders a second, with the withheld CPU seconds in brackets. Those differ so much that no ratio is sure.

| | Load 4, of 4,820 offered | Load 8 |
|---|---|---|
| 0.6.0 | 18 (132); 2,592 (13); 2,630 (13) | 529 (56); 4 (107); 2,483 (3) |
| These changes, with the library's repeats | 1,393 (59); 3,614 (6); 3,569 (3) | 3,076 (18); 2,341 (35); 2,965 (29) |
| Without those repeats | | 3,596 (0); 1,926 (34); 1,575 (44) |

**Load 4 misses its target,** with 74 to 75% in the quieter runs, and 81% in the one earlier run that had nothing withheld. Load 8 had no quiet run with the final code, so its target is not shown. All of the final code's audits were clean.

The host's withheld time matters more than any of these. With 18 to 32 CPU seconds withheld from a run of 8 s, load 4 fulfilled 37 to 56% in every version.

## What did not help

| Trial | Result |
|---|---|
| One closing for all of a link's applications, in case a flow's unlucky estimate locks it out | 77.4% against 78.1%, and 56% against 51% in a noisy pair. The links that serve no order of 9 ms are the same in every run, and are those of the busiest nodes. |
| Admitting every order, as a bound | 68.8%, with 25 s withheld. A fifth of the admitted orders of 9 ms failed. |
| Each node on a CPU of its own, in turn with none within one replay | 64% against 65%. Waits for a CPU rose from 28 to 50 µs. |
| A receiver's verdict that shares the next sync, on nodes that shed no load | 73 and 82% against 77 and 69%, and 1 to 4% less CPU time for that goodput. |
| A station's head start that shrinks whenever its timer runs late | On a full metro it spun for 12 µs a herald, and not 78, but heralds left 180 µs later. That saves 0.5% of the machine, so we left it out. |
| The client library repeats a refusal for delays to like orders, once the node has given it for 0.4 s. The commit "Refuse orders that are too short without judging each" has it. | At half of the size and load 8, it first gave 1,894 and 1,998 orders a second against 1,925 and 1,598. But it then lost four pairs of four: 2,207, 1,854, 2,022 and 2,434 against 2,635, 2,390, 2,153 and 2,737. Its refusals had no offers, and it needed a new field in the client protocol, so we took it out. |
| A refusal that stands for up to 1 s, and without its offers after 200 ms, as in the trials above | The contract promises an offer. With 200 ms, load 8 gave 1,835 and 2,243 against 1,670 and 1,891, and load 4 gave 92 and 79% against 91 and 89%. So it gained nothing that we could see. |
| Repeating a refusal for a quarter of its streak's time, from the start | A cut of 50 ms left a tail of refusals, which a test found. |

We suspected the load generator's own long turns too. Its longest regular ones write 200 records, in 0.3 to 0.6 ms. Its watch for freezes takes 6% of its time, and nothing else stands out.

## What stands in the way

An order takes about 2.3 ms of its two nodes: 0.45 for eleven sends, 0.47 for ten turns, 0.44 to judge and admit it, and about 0.5 for 1.5 syncs with their messages. No step of the judging is over 4% of that.

## The scenarios at their floors

These are in virtual time unless they say otherwise.

**`fleeting` with `delay2.5`** lost to stale halves. A set timer reset a lone half at most 2 ms before its cut-off, as the next order may have a narrower margin. But no order's margin is narrower than a herald's way. So each half kept its qubit for 1.3 ms in vain. For pairs that last under 20 ms, the timer now allows for that way. These are six seeds.

| Rule | Fulfilled | Kept | Failed, and stated |
|---|---|---|---|
| Before | 32.0% | 98.0% | 130, 209 |
| **The timer allows for the herald's way.** | 33.4% | 98.3% | 120, 216 |
| Also a window that is rounded eight times as finely | 33.3% | 98.1% | 133, 215 |
| The planner knows of the shorter timers too. | 38.4% | 97.3% | 214, 258 |

The last row has true chances, and trades one floor for the other: between the two, 35% would keep just 98%. We did not tune to that point.
A set takes 33 to 47 ms there, at random, so only an order that has just come to an empty queue meets its confidence. The link then idles for 8 ms between orders, while a herald, a grant and an arm travel. The margins are 3.1 to 3.2 ms for hand-overs of 2.9, and have nothing left to give.

**`overload` under `sync8+delay2.5+loss5`** gained nothing from that timer: 11,332 orders without it and 11,316 with it, over four seeds at half of the size. The delay alone costs all that it loses: 11,739 orders with no condition, 11,759 with only the syncs and the loss, and 11,328 with only the delay. A set keeps its qubits for a herald's way, and loses as much of its life, which by our estimate explains that.

**`pulse`** fulfilled 99.2% of `sense` over three real runs, and 99.6% in virtual time. A run has about 480 such orders, so the floor allows four losses, and the mean is four. Of twelve, seven were refused for `queue`, four failed and one was refused for `delay`.

**`bright`** fulfilled 99.99% of its worst kind when last measured. Its misses are [the seeds that overload a link](floors-traced.md).
