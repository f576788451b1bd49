# What a station spends on an order

## The problem

Stations and their simulators took 2.4 ms of CPU for each order of `tidewater`, and the aim was a third of that. We did not reach it.
A station woke about twelve times for an order, and each wake-up found its caches cold.

## What we changed

| Change | Gain |
|---|---|
| The successes, the unclaimed pairs and the forecast are in C, and there are [fewer messages](set-timer.md#fewer-messages) for each herald. | A station's CPU for an order was 0.76 of 0.3.0's, side by side. |
| The host reads four clocks only for a datagram that has waited 1 ms, and `Waiting` is gone. | It was then 0.66. A set takes 3,600 of the simulator's bytecodes, where its budget was 8,000. |
| One random byte decides most measured pairs, through a table. | The draw was 15% of a station that served fast streams. A pair now takes 0.2 µs in all. |
| Batches of 2 s or more close on ticks of 100 ms. | It was not measured alone. |

Those ratios flatter us, because 0.3.0 refused a fifth of the orders in the same runs, and its fixed costs fell on fewer.
On a quiet machine of 32 cores, in alternate runs of 8 s, the stations of f21ea706 took 0.61 and 0.61 cores on `tidewater`, against 0.95 and 0.87 for 0.3.0.
On `tidewater-serial` they took 0.65 against 1.02, in one run. Its hand-over's 99th percentile was worse, at 5.9 ms against 3.7. Batches that close together may be the cause, which we did not test.
One hub with 48 links of 22,000 pairs a second delivered 1.03 million measured pairs a second, on 3.5 cores in all.

A set timer makes each half's timer depend on later successes, which the old lists of foreseen times could not express. The C code
has one small state that moves only at events, and forecasts by running a copy of it. It keeps what is left of a gap across a change of rate, so the
memory need no longer remember when its qubits were freed. Streams of several settings now succeed at their mean rate. That gives each the
right count and fidelity, and slightly too even a spacing.

## Where the rest goes

These are a station's turns on `tidewater --scale 0.15`, on a busy machine. They leave out about 45 µs of kernel time for each wake-up.

| Turn | For each order | µs each | µs an order |
|---|---|---|---|
| A herald: bind, record the truth, save, seal, and wake two nodes | 1.2 | 320 to 420 | 440 |
| Releases, and their acknowledgements | 3.6 | 30 to 110 | 250 |
| An arm that binds nothing | 1.2 | 130 | 150 |
| Test pairs | 0.5 | 80 to 550 | 140 |
| Timers with nothing to send, such as the rate meter's | 1.0 | 120 | 130 |
| Keep-alives, probes and prompt acknowledgements | 1.8 | 50 to 100 | 115 |
| Rules and tables of streams | 0.9 | 120 | 115 |

The Python is spread thinly: no function has over 6% of it. A third of the old cost would leave about 0.4 ms for all of it, beside the kernel's 0.4.
That needs the station's turn in C, which would put the protocol's binding there.

## What did not pay

Each ran beside a control on the same three cores.

| Trial | Result |
|---|---|
| No wake-up for releases or their acknowledgements. This is the bound for a second socket that the loop does not watch. | The stations took 0.94, and the nodes beside them 1.06. The work is the same whenever it is done. |
| Two station processes, not eight | 0.91. A machine at ten times the load needs the eight. |
| The stations' code in the nodes' huge pages | 0.93, beside nodes at 0.975. Every node would carry it. |
| Slots for the simulator's objects | 0.99 |
| A commit of measured pairs that has only its first number | 0.97 of the nodes, at 22,000 pairs a second on each link. |
| Test samples twice as long on such links, which take 21 a second | 0.89 of the service. But the slowest of 60 falls of fidelity took 0.88 s to notice, not 0.64, where 1.5 s is promised. |
| Grants of 1,024 pairs, to spare a large order its pauses | 3,539 pairs a second on a link of `bright`, against 3,558. The memory fills during a pause, so the pause costs nothing. |

## Tests that passed by luck

A seed now gives other photons, and about a dozen tests then failed. We ran each on 12 to 16 other streams of photons, before and after the change.
Three failed far more often afterwards. Two of those were [faults of the first set timer](set-timer.md#what-we-got-wrong), and one depended on how many epochs a start takes.
Most of the others had always failed on a tenth to a half of the streams, and now pool several seeds.

## A second ledger

The aim was now half of 1.6 ms for an order. **We reached about 0.9 of it.** These are the turns of one process with 120 links of `tidewater`, after the first four changes below. The probe that timed them adds about a quarter.

| Turn | For each order | µs each | µs an order |
|---|---|---|---|
| A herald, at its timer or at the second arm | 1.2 | 490 to 550 | 650 |
| Releases and `Keep`, with the herald's acknowledgements | 2.2 | 170 to 230 | 440 |
| An arm that binds nothing | 1.1 | 240 to 330 | 280 |
| Rules and tables | 0.5 | 210 to 350 | 110 |
| Readings of the rate | 0.8 | 140 | 110 |
| Test pairs and batches | 0.2 | 440 to 730 | 100 |
| Second copies and bare acknowledgements | 1.0 | 70 to 110 | 90 |

`perf` puts 56% in the interpreter and 27% in the kernel. The largest single item is sending, at 11%, which is mostly the waking of the nodes. No Python function has over 5%.
A wake-up that does nothing costs 40 to 60 µs. So eight of them, the sends, the writes and a herald's spin make a floor of about 0.8 ms before any work is done. That is the whole target.

| Change | Its own effect |
|---|---|
| A quick link looks at a usual sample only when it ends. | With four links a process, samples took 1.5 turns for each order of `swarm`. With 30 links a process they share ticks, and undoing this costs only 1%. |
| Outcomes are not acknowledged, and a local device gets its sample and table once. | Bare acknowledgements on the devices' channels were 1.2 turns an order there, and are now rare. Undoing it for outcomes and samples gave 0.99, so it gains no CPU that we can measure. |
| All links read their rates on one tick, and give way to input one by one. Phases are gone. | 1.0 turns an order became 0.8, and 200 µs became 110, but with one process in place of eight. |
| The follower's arm is acknowledged, and not the lead's, so a herald from a warm memory is the answer. | One datagram fewer for such an order. Undoing it gave 0.99. |
| Nature is saved with one `pwrite`. | Five of a set's 35 system calls. It was too small to time. |
| All five, side by side with a control | 0.95 on `tidewater`, and 0.92 on `swarm`, in one run each |
| The loop that reads and dates datagrams is in C. | 0.93 and 0.89 with the others, in the same runs. The hand-over's median stayed at 0.61 and 0.8 ms. |
| [Measured orders](brief-streams.md) need one table, not two. | 0.8 of the station's cost for such an order |

With tickets and the cipher in C too, a station took 0.85 of its former CPU on `swarm`, in one run side by side. The figures for undoing a change are from that run, and are good to about 2%.

Looking at *every* link's sample only at its end made a link of 40 pairs a second notice noise after 60 to 100 s, not 40. So only looks that would be under 300 ms apart are skipped.

| Not built | Why |
|---|---|
| No acknowledgement of heralds | It would save 2.4 of 11 datagrams, or about 14% by calculation. But after a cut nobody would know of a lost herald until a node's next probe. |
| Reading the rate only while the simulator knows that the link is dim | It would save the readings, but only by knowledge that no real station has. |
| The host's whole turn in C | By the profile it saves 13% at most. |

Halving needs about three wake-ups for a set, not eight. Releases, rules and the first arm would have to wait unread until the link's next event, and then be handled together while their code is warm.

## A third ledger

The aim was again half. **We reached about 0.96.** These are the turns of one process with 150 links of `tidewater`, before the changes below. The probe's own cost is in them.

| Turn | For each order | µs to sleep and wake | µs of work | µs of 1,227 |
|---|---|---|---|---|
| A herald at its timer | 0.65 | 45 | 370 | 272 |
| A release, with the herald's acknowledgement | 1.72 | 25 | 91 | 200 |
| An arm that binds nothing, some with a rule | 1.14 | 31 | 120 | 171 |
| An arm and its herald | 0.50 | 25 | 294 | 160 |
| No message: keep-alives, acknowledgements and copies | 0.85 | 22 | 59 | 69 |
| A reading of the rate | 0.81 | 13 | 65 | 63 |
| `Keep`, or a rule alone | 0.52 | 25 | 96 | 64 |
| Test pairs, batches and tables, and mixtures of all these | 0.87 | | | 228 |

**The limit.** A turn with no message takes 81 µs, so seven turns take 570, or 0.46, before any work. Sending takes 13% more. No change to the station alone can halve it.

Each of these ran beside a control on three cores of a busy machine, where a run is good to about 3%.

| Change | The stations' CPU | Kept? |
|---|---|---|
| A table of the few alarms replaces two heaps, and a tick's routines share a turn. Channels transmit in one call, and datagrams are dated in C. | 0.97 and 0.97 together. We could not measure them apart. | Yes. It is less Python, and it is what a [restart](quick-recovery.md#after-a-stations-process-is-killed) needed. |
| Most of that, with plain loops in place of `map` and `zip` for a set's pairs | 1.00 and 0.95 | No. The loops added 600 bytecodes, and gained nothing that we could see. |
| No head start, and so no spinning | 0.91 and 1.00 | No. The hand-over's median rose by 0.19 and 0.26 ms. |
| A head start that grows by 8 µs, not 40 | 1.01 | No. |
| Nature is never saved. This is a bound. | 0.94 and 0.97 | No. Even saving it less often would date a kill earlier in the truth, and the audit would excuse more. |
| [Reading memory ahead, or a CPU for the stations alone](reading-ahead.md) | 0.98, and 0.95 | No. |

Three pairs of full runs on 32 cores could not confirm the gain, as their host withheld between 1 and 95 s from each. The stations took 0.53 to 0.66 cores before and 0.60 to 0.71 after, while the nodes took 2.6 to 3.0 and 3.1 to 4.8.

What stands in the way is the number of wake-ups, which the protocol sets: two arms, two releases and a timer for each herald. We did not build an arm that speaks for both ends, which would save about a tenth.
