# One pace for a full machine

This replaces the gap of [booked time](booking-time.md), and keeps its booking. [protocol.md](../docs/protocol.md#when-a-node-is-overloaded) has the rule as it ships.

Real runs are of `tidewater --scale 0.25` for 9 or 10 s on 8 cores, with folders in memory, and count stored orders from the fourth second on. Other work on the machine changed an order's CPU time by up to a half between runs.
So only neighbouring runs compare, and most rows are single runs. Virtual runs use `Cluster.confine`, and pool the lives that they name.

## The problem

A quarter of a full machine stayed idle, as lateness made work: timing reports, probes and repeats. A flood's refusals still reached the nodes, and an overload outlasted its cause by up to 2 s.
The gap was the cube of an excess, with an estimate of the number of flows, random first credits, and leases for peers. A calm node spent 4% of its CPU time on these accounts.

## Turns

| Option | Verdict |
|---|---|
| Keep the gap, and name the time at which a flow's credit will suffice | A prototype gained 1.2 at load 40. But the gap swings by a factor of two within a turn, so the named time is often wrong. |
| A linear gap that is applied when an order comes | By argument: nobody returns while the gap outgrows time, and then all do at once. |
| A calendar, whose next place fixes the flow's turn | Chosen. The gap is the calendar's length, and needs no controller. A flow has one place at a time, which bounds it. |

Flows that wait two gaps, or have a low weight, would leave half of the places unused, so the length is divided by the mean number of gaps. The end of an overload shows as unused places.
A `ping` carries that news to clients, as old ones know no new event. With the same limit of lateness, the orders that reached a virtual node fell from 7,019 to 3,412, and from 15,921 to 7,421 among 1,200 flows. Goodput fell by a seventh at first.

## What each change gained

| Change | Before | After |
|---|---|---|
| Turns, the one delay, five times its patience, and 1.0 ms of lateness in place of 0.6. Load 20. | 526 a second, 99.66% kept, 1.6 cores idle | 617, 99.33%, 0.4 idle |
| The limit of lateness alone, virtual, 100 links on 8 CPUs | 5,102 orders | 7,018 |
| Stations and applications may use every CPU, two seeds | 484 and 572; **98.7 and 99.0%** | 432 and 499; 99.6% |
| Two station processes in place of eight, two seeds | 432 and 499; stations 1.1 cores | 531 and 567; 0.87 cores |
| No `SCHED_BATCH`, two seeds | 531 and 567 | 562 and 671 |
| Refusals book a twentieth of a cost in a flood's first 0.1 s, virtual, 24 sudden floods | 45 failures | 28 |
| A burst of five orders in place of six, the same floods | 29 | 14 |

We did not measure the patience and the missing timing reports by themselves. A prototype gave 1.05 and 0.98 for them.

## What went wrong

- **We dropped the lateness of hand-overs as a signal, and left the stations and applications on two CPUs.** Those two were then full, which no node's timer showed, and over twice the stated number of orders failed.
  They now run anywhere, so the nodes' timers see their waits too, and the moving border between the two sides has gone.
- **Thousands of flows take seconds to get their first place.** Until then each looked modest and waited in line. On 32 cores the median wait rose from 13 to 86 ms, and the nodes polled their lines.
  Goodput at load 10 was 2,012, where 0.5.0 had 2,505. Saved turns now let a flow book further ahead, and hardly any order waits: 300 in place of 2,648 among 2,400 virtual flows.
- **A long delay makes orders seem cheap,** as the links refuse them. The pace trebled, the delay passed, and the next wave failed: 199 orders against 19 stated, once a second. The cost now falls slowly while the delay is long, and in a flood's first 0.3 s.
- **A delay of four times 1.3 ms** made the links refuse most sets of eight after their flows had spent a turn. In virtual time 513 such plans were wasted, against 275 at three times, and 140 at three times 0.9 ms.
- **Each node looked for the overload's end every 0.15 s,** which trebled the timers. It now does so only after 0.25 s with no other work.
- **Lowering the allowed share to the share in use** turned one surge into seconds at half speed. That now happens only while no turns are given out.

## What gained nothing

| Experiment | Result |
|---|---|
| The delay from the mean cube of the lateness, in the commit "Try a full machine's delay from the cubes of its timers' lateness" | With a third of the CPU time withheld: 1,157 orders, and 38 failures against 8 stated. The mean gave 2,464, and 44 against 45. |
| A limit of 1.7 ms | 542 and 661 a second against 531 and 567, but about twice the failures. |
| Booking turns only 20 ms ahead, not 50 | 74 failures against 45 in sudden floods. |
| Learning the allowed share twice as fast, or a calendar that gives out 105% | Within 5% either way, in virtual time. |
| Refusing peers' orders that would wait at a full hub, in the commit "Try refusing peers' orders in place of letting them wait at a full hub" | The median answer fell from 11 to 6 ms in virtual time, but each refusal takes the hub a turn, and goodput fell by 15%. |
| Shedding by idle time | Not built. A prototype gained nothing over lateness, and a batch job at idle priority would look like a shortage. |

## Against 0.5.0

These are single pairs of neighbouring runs, and include all else that has made orders cheaper. The targets were twice 0.5.0, and 1.6 times for the hub.

| On 8 cores | Stored orders a second | 0.5.0 | Kept | Failed, and stated |
|---|---|---|---|---|
| `tidewater --load 10` | 547 | 446 | 99.5% | 26, 37 |
| `--load 20` | 521 | 338 | 99.7% | 15, 26 |
| `--load 40`, which gave 0.56 of load 20 beside it | 315 | 261 | 99.6% | 13, 15 |
| `swarm` | 600 | 462 | 100% | 0, 5 |
| `exchange --load 3` | 955 | 769 | 99.97% | 2, 11 |

Another run at load 40 kept 99.2%, with 30 failures against 20. On 32 cores, a few commits earlier, `swarm` gained 1.6 times, the hub 1.05 times, and the metro nothing.
When the load fell to a tenth, the last refusal for `cpu` came after 0.24 s at the hub, and after 0.37 s in the metro.

## What is left

- A tenth of the cores is still idle, so an order's own cost is again the limit. At load 20 the nodes take 60% of the cores, the stations 12%, the applications 12% and the recorders 3%.
- Key orders still close a batch every 3 s on a full machine, and all at once if they began together. At load 40 goodput falls by a quarter to a third from the fourth second on, presumably for that reason. Batches of 3 to 5 s gave 340 and 418 a second against 365 and 246, which settles nothing.
- A named turn is fixed. When the cost falls, the places already given out are too far apart for one gap, which is 3 s at load 40. A trace showed a third of the pace unused for that long.
- A machine that is late without being full shares no delay, and orders that are open when the CPUs turn slow still fail more often than stated.
- The one delay costs orders whose pairs last 30 ms. On one slow CPU, a modest application loses a tenth of them in one run of four, where it did in one of fifteen.
- The code is hardly shorter: 1,165 lines in place of 1,193, as the timers that find long waits and spells have stayed.
- Nodes that no supervisor has started share no calendar, so each sheds only for its own process.
