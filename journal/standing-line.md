# The standing line of a machine that is just full

**The problem.** Half of the runs of `tidewater --load 10` in memory [took 24 to 26 turns for an order](unhurried-ends.md), in place of 19. Their orders waited in the nodes' lines, and many were refused after that.
**A modest flow's order now joins no line whose wait would take much of its deadline. That gains 12 to 21% where demand is just above capacity, and nothing that we could measure elsewhere.**

Real runs are at a scale of 0.5 on 16 CPUs of a shared machine, for 5 to 8 s. Virtual ones are at a scale of 0.1 on four CPUs, with turns of 200 µs.

## What starts and sustains it

A probe noted the machine's [bookings and calendar](one-pace.md) at every review. In the bad state the bookings stood 50 to 60 ms ahead, and the calendar only 60 to 190 ms.

1. Any dear moment starts it, such as the high first guess of the cost. The bookings run ahead, while the gap is still under 150 ms.
2. Thousands of flows each order about once a second, and so narrow a gap holds none back. All are modest, and modest flows could wait in line however long it was.
3. An order waited 50 ms of its 200, often at both ends. Sets of eight were then refused, mostly after planning, and each such refusal brought probes of the link's delays.
4. That made orders dearer. But the gap did not widen: an order books both ends at its own node, and takes its second place in the calendar only if it reaches the peer.

With more demand the gap passes 150 ms, and the state cannot last. Virtual runs showed it at loads 21 and 22, and not at 17 or 28. We did not see it in `swarm` or on a real disk, and did not try load 40.

## The options

Each cell has orders a second in virtual time. All but the last row were measured on a draft of [the record of hand-overs](one-record.md).

| Option | Load 21 | Load 22, three seeds | Verdict |
|---|---|---|---|
| None | 503 | 556, 552, 533 | |
| No probes after a refusal that followed a long wait | 548 | | The line stays, and so do its refusals. |
| An order takes both places at its own node | 544 | 597, 580, 567 | A machine that only serves other machines' orders would never get a gap. |
| A modest order waits for at most an eighth of its deadline | 569 | 599, 582, 579 | |
| Both of the last two | | 606, 587, 581 | Hardly more. |
| A sixteenth | | 617, 590, 576 | On one or two slow CPUs it refused modest flows beside a flood, where a few orders make a long wait. Two tests caught that. |
| A sixteenth, not counting the first 16 orders in front | | 613 and 581, against 563 and 550 | Chosen. No modest order was refused for `cpu` in eight lives of those tests. |

An order that may not wait is treated as under a wide gap: it is refused before any planning if the bookings are too far ahead, and takes both places in the calendar.

| Real runs at load 10, in turn | Orders a second, before | After | Turns an order, before | After | Waits in line an order, before | After |
|---|---|---|---|---|---|---|
| The chosen rule | 1,447; 1,266 | 1,625; 1,527 | 16.7; 20.1 | 15.6; 16.6 | 0.46; 1.17 | 0.25; 0.24 |
| A plain sixteenth, before the record of hand-overs | 1,230 | 1,538 | 24.4 | 18.9 | 2.27 | 0.09 |
| The same on a real disk, where no line stood | 1,249 | 1,097 | 17.7 | 18.3 | 0.03 | 0.02 |
| The same on `swarm` | 1,881 | 2,101 | 14.2 | 13.7 | 0.11 | 0.12 |

The first row's runs kept 99.3 to 99.4%, and every audit was clean. Single runs differ by 20%, so the counts say more than the rates.
A pair in which the host withheld 13 s from one side gave 1,035 and 1,507. Two pairs that shared their CPUs with tests at idle priority gave only 282 and 225 before, and 694 and 158 with a plain sixteenth.

## A surge inflates the cost

Very late timers raise the price that an order books, so few begin while the earlier ones' work goes on. The cost is CPU time for each order begun, so it then trebles, and a virtual hub runs at half speed for a second or two. That happens in about one life of ten.
The cost now rises only by what the price does not explain. That took the hub from 452 orders to 494 over 42 lives, with none under 300.
On one slow CPU beside a flood, a modest application loses 4.6% of its orders to `cpu` and delays in place of 5.7%, over 32 lives. We did not time it by itself on real processes.
**It may cost a little truth.** With a third of the CPU time withheld, 1.11 times the stated number of orders failed over 170 lives, against 1.07 over 178. The first 48 lives had shown 1.16 against 1.09, so we took it out once, and put it back when more lives halved the difference.
With or without it, failures come in clusters there. A single life is far beyond its stated chances in 17 of those 170, and in 11 of the 178.

## What is left

- The calendar still counts one end of an order that its own node refuses after booking two.
- A line can still stand for orders with deadlines of about a second or more. They are not refused for that wait.
