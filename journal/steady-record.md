# A steady record of stalls

**The problem.** [The record of hand-overs](one-record.md) swung, and refused too much under mild stalls. On [busy hosts](busy-hosts.md) it cost 15% of the goodput, and its chances were still too high on the worst ones.

**The record now counts timers too, keeps its past until a change is beyond luck, and is scaled by the orders that fail.** In virtual time it fulfils about as many orders as before or more, and failures are 0.8 to 1.3 times those stated, where they were up to 2.3 times. Brief pairs are the exception. We did not repeat the run on 16 hosts.

## What the traces showed

- **Heralds meet few stalls.** With processes stopped for 2% of the time, the record had seen three stalls after five seconds. The nodes had had dozens.
- **While it refused, it had no samples.** So orders got in just when the figure had faded, and failed.
- **The ratio of failures was biased.** Every failure counted, but stated risks only while stalls were on record. One trace had 42 against 18, for a true 52 against 36. That ratio was squared.
- **Most of the refusals were needless.** With no record at all, 1.9% of the orders failed on two CPUs that lost a third of their time, and 2.3% of `prompt` with processes stopped for 8%.

## The design

- link/wait_counts.py counts waits by their length, in batches of about 16 stalls. A batch replaces the past if the odds against luck are over e⁶, and otherwise joins it. Twelve overdue stalls end a spell at once.
- Every timer is a wait, as a herald is, and 7 ms of a busy node's time counts as one. Refused orders set timers, so the samples go on.
- Each node also keeps its own counts. If those stand out, it uses them, tells its peers, and leaves the machine's alone. So a hub's stalls now count for its links, and for no others.
- Each failure raises the risk by a tenth, and each stated failure lowers it by 8%, between one and six times. That fades within about a second while no order gets in.
- Slow applications multiply the risk by up to three, but one alone adds nothing.
- While stalls are on record, waits of over 1 and 2 ms are counted too.
- This deletes the record's three rules for lulls, its credit for applications, and the use of `Load`'s long waits in a chance, except on a starved node.

## Against the commit before

Each cell has the share of stored orders fulfilled, then the failures and the stated risks, for three virtual lives. Each process is stopped at random. The tests use none of these seeds.

| Case | 0.6.0 | Before | After |
|---|---|---|---|
| `quick --load 4`, stopped for 2% in stalls of 5 ms | 0.741, 138/146 | 0.756, 172/139 | 0.808, 172/188 |
| Its orders of 25 ms and of 17 ms | 0.99, 0.98 | 0.92, 0.91 | 0.99, 0.96 |
| `field`, 8% in 15 ms | 0.853, 86/49 | 0.750, 69/55 | 0.807, 75/83 |
| `field`, 20% in 10 ms | 0.616, 139/37 | 0.473, 75/37 | 0.521, 82/71 |
| `field`, 20% in spells of 1.5 s | 0.828, 153/44 | 0.759, 93/41 | 0.763, 75/59 |
| `field`, 30% in spells of 0.3 s | 0.901, 99/54 | 0.860, 68/38 | 0.853, 61/71 |
| `tidewater --load 10` on two CPUs, 5% in 10 ms | 0.614, 74/37 | 0.563, 35/46 | 0.594, **69/53** |
| Only nodes, 15% in 20 ms | 0.048, 2/2 | 0.806, 103/85 | 0.854, 106/94 |
| `fleeting`, 5% in 2 ms | 0.706, 350/148 | 0.550, 273/131 | 0.430, **187/97** |
| Two CPUs that lose a third of their time, 24 to 32 lives | 0.451, 443/514 | 0.416, 341/348 | 0.435, 489/598 |
| Those of its lives that fail more than chance allows | 3 | 2 | 0 |

A late draft took turns with the commit before on a full machine of 32 cores, at `tidewater --load 10` on a real disk. It lacked the rules for overdue stalls and for one slow application, and its excess faded sooner. No audit found a violation.
In brackets are the CPU seconds that the host withheld, which favoured the draft.

| Seed | Before: orders a second, failed/stated | The draft |
|---|---|---|
| 9301 | 1,869 (21), 111/98 | 2,336 (10), 143/218 |
| 9302 | 2,120 (22), 138/174 | 2,500 (2), 204/257 |
| 9303 | 2,408 (1), 179/219 | 2,381 (2), 156/200 |

Real runs with made-up stalls had three cores of a very busy machine, and say little. One build fulfilled from 45 to 78% of `quick`'s orders of 25 ms in two like runs.
The final source took turns with 0.6.0 there, twice for each scenario. So the regression in `quick` is shown to be gone only in virtual time.

| Run | 0.6.0 | Now |
|---|---|---|
| `field --scale 0.25`, 6% in 12 ms: failed and stated | 42 and 15 | 67 and 56 |
| The share of its `prompt` fulfilled | 0.92; 0.92 | 0.72; 0.93 |
| `quick --scale 0.3`, 2% in 5 ms: the share of its orders of 25 ms | 0.91; 0.98 | 0.97; 0.89 |
| Of those of 17 ms | 0.88; 0.84 | 0.80; 0.74 |

One run of `exchange --load 3 --scale 0.08` passed its audit, with 17 failures against 9 stated.

## What failed

The commit "Try a record that counts timers too, with switches for its memory and its tail" has the first of these.

| Option | What happened |
|---|---|
| Weighing a late timer by the time that the node stood still | It gives the true share of stalled time, but orders meet far fewer stalls. One that comes during a stall is only admitted after it. It fulfilled 12% where 42% was right. |
| Heralds alone, with the new memory | Some lives still failed more than chance allows. With only nodes stalling, it fulfilled under 40%. |
| Counting each stall less as a longer one | Orders near the confidence were refused, while safer ones failed 2.5 times what they stated. |
| An excess that fades only in 8 s | A flood's first burst had all orders refused for the rest of the life. |
| An excess that always fades in 3 s | It fulfilled 4 to 5 points more of `field`, but failed 1.2 to 1.6 times what it stated, and 1.9 times on real processes. |
| A step of 15% for each failure | It was truer in heavy spells, and fulfilled up to a sixth fewer. |
| Letting the risk fall below the first estimate | It gained nothing. |
| Counting every late application | One late reader had 61% of other links' sure orders refused, in place of 17%. |

## The known issues that stay

| Issue | What we tried |
|---|---|
| Brief pairs on shared CPUs | Waits of 1 and 2 ms now count, and a third fewer orders fail. Their true risk is above the confidence, so each one that gets in is told too much. Extending the record's slope below 4 ms did less. |
| A flood's first second | A first guess begins the record at its second late wait. On the full machine that second still failed up to five times what it stated, as before. |
| A wait after long stalls | With the rule for overdue stalls, all orders are served after 0.6 s, and 77 to 100% after 0.25 s. Ending the record still sooner changed nothing, so the links' own delays hold up the rest. |
| An idle link that has turned slow | Timing a link first, if it has been silent for 1.5 s, mends the test. It costs each order on a quiet link 5 to 7 more wake-ups, and broke eight other tests. |
| A new link's tightest orders | A first guess at the spread of 3 in place of 2.3 lets 4 of them in where 55 were, and none failed. At 3.5 a test of lone flows fails. It would refuse other first orders too, which we had no time to measure. |
| Pairs that last under three hand-overs | Leaving out the wait for the device's `Keep` mends the test. But that wait is real, and such pairs are already told too much on real processes. |
| Measured orders with a tenth of their time to spare | Halving the spread of their waits did not get them in, so the means are too long too. |

We had no time for the other issues under these causes.

## What is left of the other estimators

`Capacity` sets the pace, and `Lags` has each application's own delay, which no shared record can replace. `Load._probe` and `_follow_lateness` excuse slow syncs and silent peers, name a refusal's cause, and void the delays of a spell that is over.
They still choose the patience of lone pairs. Long waits raise a chance's delays only if they are over 16 ms on average, since a node with so few turns cannot fill its record.
