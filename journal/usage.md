# Usage

**Problem.** Nobody could be billed. A node's counters began anew at each restart, and the archive drops an order after an hour. An operator needs totals for 90 days,
in which each order counts once, and which both ends of a link agree on. The [record store](record-store.md) has since replaced this design.

A counter that grows with each archived order fails in three ways. Late news archives an order a second time. An end can miss orders that expire before it returns. And an old disk can bring
back an archiving that the link has since repeated.

## Options

These were settled by argument. Only the last was built.

| Design | Verdict |
|---|---|
| Add orders up as the archive drops them. | The ends drop them at different times, an emptied end never sees them, and a report would have to decode the whole archive. |
| Each end counts what it archives, and the end that is ahead overwrites the other. | It must find an order's earlier entry to tell a repeat, and that entry can be expired or damaged. |
| Each process of the lead has counters of its own, which are merged. | An archiving that a lost disk held is repeated by the next process, and counts twice when that disk returns. |
| The lead writes a row's new total and a version into the archived record. The higher version wins. | Chosen. The row travels with the order on every path, and can arrive any number of times. |

Three rules complete that design. Each has a test that fails without it.

- **Each epoch restates what the rows hold of the open orders.** Otherwise a returning disk closes an order with a row that has already been outranked, and the order is never counted.
- **An end with a damaged, uncopied or lost archive does not count an order again** that only its peer still has open.
- **An end that is alone counts all its open orders before it forgets any,** as no lead will archive them.

A catch-up compares a digest of each day, and not a position, so the same step mends old, empty and damaged disks. It takes about 1 ms of CPU for 90 days that agree. Usage is not copied late, as the archive is:
90 days of two busy requesters are about 120 kB, and a second state of copying was not worth that.

## Smaller choices

| Question | Choice | Why |
|---|---|---|
| Which hour has a long order? | That of its admission. | An epoch can restate a row only if it knows the row before the order ends. |
| Whose clock names the hour? | The lead's wall clock, written into the record. | The link's clock may drift by 26 minutes in 90 days. |
| What expires? | All but the 128 days that were last given orders. | By date, one jump of a clock would erase everything. |
| What is qubit time? | Both the booked and the measured time, with a count of the qubits that were not timed. | A hold can outlast its record, and saving each release durably would need a sync. |
| Are refusals counted? | No. | Only one end sees most of them, and no disk does. |

## Cost

Forty orders at gaps of 0.05, 0.5 and 2 s took exactly as many node turns, datagrams and syncs as before, with patient clients and without. An order takes 600 more bytecodes on a busy link (1.9%), and 1,100 on one that is nearly idle.
Side by side on two shared cores, the nodes took 1.03, 1.03 and 0.84 times the CPU, and the unchanged stations 1.05, 1.07 and 0.83, so the real cost is below that noise.

An archived record is about 46 bytes longer, which now and then splits a full datagram on a busy link. That shifts seeds. Over nine seeds of `uneven`, goodput was 0.9225 before and 0.9215 after, each with a standard error of 0.001.
The seed of the goodput test fell from 0.922 to 0.917.

A node spends 0.4 ms on one page of an answer. `python -m benchmarks.usage_cost` ran a ring of real nodes with 90 days each, and the command, all on two shared cores.

| Nodes | Totals by month | Every hour of one node's links | Every hour of every link, as CSV |
|---|---|---|---|
| 100 | 0.9 s | 0.9 s | 6 to 7 s for 432,000 rows |
| 1,000 | 8.6 s | 0.5 s | not measured |

With 100 nodes, an order's median time went from 4.1 ms to between 5.5 and 7.4 ms meanwhile, as the command took one of the two cores. With 1,000 nodes those cores already refused orders for `cpu`,
and the run was given up when an order went unanswered during the hourly JSON of every link.

The command at first asked 128 nodes at once, which all then wanted the same cores. It now asks four, and passes on from any that takes over 60 ms. Five alternating reports of 150 nodes, on two cores of a busy machine,
took as long either way. The 99th percentile of the orders beside them fell from 60-370 ms to 23-82 ms, and their refusals from 10 to none.

## What went wrong

- **Dropping the oldest day as each new one was stored lost 126 days of 128.** Late hold times made a dropped day anew, which pushed the next one out. Days are now ranked by their orders alone, and dropped after all rows are shelved.
- **Saving hold times every 2 s cost a lone order 2,350 bytecodes.** They are now saved at most every 5 s, and only their own end writes them at once.
- **Refused orders counted as failed,** if the lead had admitted them before their node gave up waiting. The seed search found this and the next.
- **A fulfilled order's made-up pairs all counted as lost,** though an earlier client may have had them.
- **Orders counted twice after both ends had lost disks,** in three of 3,000 seeds of `archives`. The design is exact by construction only while one end keeps the link's history. Beyond that, the rule about lost archives and one in `rules.merge` choose to count too little.
- **That rule in `rules.merge` first needed disks that were known to be old.** Seed 8300103 of `standing` counted an order twice with disks that nobody knew to be old, so any restart of both ends is now enough.
- **The start of a link's records depended on the answering end's clock,** so the ends disagreed.
- **A link whose first catch-up broke off was incomplete for good,** as both ends still looked restored.

The seed search checks usage in every draw, under wall clocks that jump. But its cases end before most orders leave the archives, and 300 seeds did not notice a catch-up that brought no sheets.
The seeded test in `tests/virtual/test_usage.py` runs for long enough, and does.
