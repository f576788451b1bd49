# Chances on a link that has shown nothing yet

*This describes the planner, which `policy/` has replaced. Commit c0a837b has that code.*

A chance rests on how long hand-overs take and on when qubits come back. The seed search found three ways
in which the lead was too hopeful about those. All figures are from the virtual cluster.

## A slow disk

With syncs of 1 to 8 ms, a first burst of 28 ms orders failed 165 of 289, where their chances predicted 1.

| The lead's guess, with no recent hand-overs | Result |
|---|---|
| A constant 1.5 ms | 165 of 289 fail |
| One and two of its own latest syncs, for the usual and the slow case | 41 of 184 |
| One and a half, and three | 32 of 147; it knew nothing of the follower's disk, and forgot its own after a minute |
| **Two and four of the slower end's median sync, from seven that each node times at its start** | under 3% of those admitted, with deadlines of 28 to 87 ms |

Rehearsing whole decisions at each epoch would measure the real thing. It was not built, as the metro would
make some 20,000 syncs more at its start.

The cure brought a fault of its own. A disk that had been slow for a spell stayed slow in the median, as a
link that refuses everything makes no syncs: 9 seeds in 55,000 were still refusing 4 s later. Timing the disk
again every 2 s was too slow. A node now tries a very slow disk every 200 ms, and goes on trying for as long
as a sync is much quicker than the median (e7581d7).

## A qubit that is not released

A node may reclaim a qubit before T only when both applications have its pair. The other end's
acknowledgement was sent lazily, so on a 1-qubit link it could come 100 ms late (seed 5015264). Sending it at
once would cost a wake-up for every commit. The end whose hold is 10 ms overdue now asks for it instead.

## A pair that is lost

A lost pair kept its qubits until T, up to 200 ms, in case a client that had been replaced was still about to
hand it over. One order that missed its deadline thus failed the two behind it (seed 7001333). A node knows
which client it sent a pair to. If that same client reports the loss, the acknowledgement now says so, and
both ends free their qubits.

## A burst to a slow application

The lead cannot time the way from a node to its application. In seed 12011384 that took up to 4 ms, pairs lived for
8 ms, and nine orders were admitted together at up to 0.9, before any miss could be learned. Seven failed.

| Option | Verdict |
|---|---|
| Time each client with a ping when it connects | One sample, taken while thousands dial, would shut a quick application out. Built later, with more samples (below). |
| Assume that every application is slow | It would refuse most orders on short-lived memories, for good. |
| Stake few orders on a flow until it has been served | The first choice, since removed. The seed passes. `patchwork` and `bursts` fulfil exactly the same orders in the link model. |

Such orders fail together, so the risk of a miss grows with each one that waits. It took three tries. Tripling only its
tail, from a flow's third order on, left seed 14005420: with 5 ms of life, the risk lies in the usual hand-over. Tripling
all of it left 15038579 and 15067004, where both ends ordered. It now grows five times from the second order, and untried
flows count together.

## More from the search

| Seed | What was overstated | Cure |
|---|---|---|
| 14005420 | A pair lost a quarter of a hand-over to its herald, by assumption. The station was 2 ms away. | The station's round trip counts, up to one hand-over. Uncapped, a stale reading kept an idle link refusing. |
| 14102216 | In a queue of 40 doomed orders with one deadline, chances *rose* from 0.02 to 0.57. Each was credited with the one before giving up. | An order that is due with the one before gets no such credit. A floor under its risk, tried first, left a plateau at 0.06. |
| 14155806 | On one qubit, each release came 3 ms late, and lateness under 20 ms counted for nothing. | A flow's usual lateness is added to its holds if it is over 1.5 ms. |
| 14333002 | Of many tiny measured orders, all but the first two had one weight. Until each new plan arrived, they got a pair each, and none finished. | Weights fall by four along the queue, so the station itself serves them in turn. |

## Measuring before admitting

The search still found overstated chances in 2 or 3 seeds of 100,000, too few to work with. So I drew only its
fault-free bursts, on links of 200 or 1,000 pairs a second with slow messages, applications or disks. Each row of
the first table is the same 8,019 cases.

| Step | Alarms |
|---|---|
| Nodes time their clients by rounds of pings, in place of the stake on untried flows (8de649a) | 23 |
| The same without the lag of releases | 26 |
| Without the station's round trip too | 33 |
| With that, and the median round trip where the lead had used nearly the quickest | 9 |
| A message takes at least half of the station's round trip | 6 |
| Doubt about an order's own holds passes to those behind it; a measured order's end takes longer | 4 |
| Doubt about the usable life of sets; a half that is too old once heralded is no use; the lag again | 1 |

A wider draw then showed three more errors. The walk spaced holds evenly, where real ones bunch and leave a lone emitter
idle: 20% of the time with 4 qubits. An application that rotates and then measures takes a second round trip. A few
commits on an idle slow disk say little of a burst's.

On 8,887 fresh cases, with the same audit:

| Commit | Alarms | Failed / allowed for, at risks under 1% | From 1 to 6% | Fulfilled |
|---|---|---|---|---|
| 0308052 | 54 | 348 / 55 | 481 / 106 | 49,153 |
| de5f579 | 0 | 6 / 54 | 37 / 106 | 48,101 |

The ordinary search then found no overstated chance in 100,000 seeds from 19,200,000, with the planner of de5f579.
At daa9a4e it found none in the 44,534 seeds that have a burst, of the next 451,000.

The cases that I tuned on still raise an alarm about once in 10,000: a set that needs every qubit and barely
outlives a jittery hand-over. The cost falls on far applications. With 1 to 2 ms each way, one qubit and the timing alone,
13 orders of a burst were admitted where 20 could be served, and the second round trip lowers that further.

Wrong guesses:

- **That the pings would replace the lag of releases.** They cannot see an application that never releases. Without the
  lag, 469 of its 892 orders failed where 4.5 were allowed for, and with it none of 376.
- **That they would replace the station's round trip.** That is another way, and also a measurement.
- **That a slow answer means a long way.** An idle connection that was seldom read made the independent check's drills refuse
  all of its application's orders. Going by the quickest connection hid a distant one. One that keeps a ping for 0.1 s is now left out.
- **That doubt is harmless.** A spread with no mean gave hopeless queues a chance of 0.6. It now only lowers a chance.
- **Doubting the first set of a queue as well** cost one seed of `patchwork` 0.013 of its orders.
- **Going by the disks whenever a link has few samples** refused lone sensing orders on disks of 5 ms. It now takes a queue.

## An uneven lag

The lag was a median. An application that took each pair 0 to 10 ms late on a 1-qubit link failed 104 of 684 orders,
where 2.9 were allowed for. There were four causes:

- A queue adds up means, and a median misses a second hump altogether.
- The follower reported no release under 20 ms late, so a lag at its end was never seen. It now reports one on its next
  datagram, with the time held. Sending at once would cost a loaded machine two datagrams for most commits.
- Each end's release was a sample, but a qubit waits for the later of the two.
- A warm half was committed with only a hand-over of life left, and expired before it was taken.

I ran 136 cases of eight bursts, after one to learn from: five kinds of delay, 1, 2 and 4 qubits, single pairs, five one by one
and sets, late at either end or both, in taking or in releasing. `tests/virtual/test_uneven_lag.py` keeps twelve like them.

| Step | Admitted | Failed | Allowed for | Fulfilled |
|---|---|---|---|---|
| The median | 17,654 | 1,408 | 51 | 16,246 |
| The mean, by commit, from both ends | 14,502 | 85 | 42 | 14,417 |
| And its spread, in waits for holds and at an order's end | 13,402 | 72 | 48 | 13,330 |
| And in the life that a half must have left | 13,408 | 26 | 48 | 13,382 |
| **Less the link's own jitter** | 13,401 | 27 | 48 | 13,374 |

Late applications thus get 18% fewer orders fulfilled. Prompt ones got the same 1,115. `overload`, `crowded`, `tidewater`
and `patchwork` fulfil the same shares to four digits, in small virtual runs on seeds 61 to 64.

All 27 failures are of the heavy tail, a Pareto law of index 1.3 that is cut off at 75 ms. Longer runs of it alone failed 117 of 11,318,
where 42 were allowed for. That is still wrong. Counting delays up to 60 ms, and not 20, left 91 in place of 126 at the step before. I did not take that,
as two pauses would then weigh on a prompt application three times as much.

The lead cannot tell late taking from late releasing. So the lag is left out of the end of an order with none before it, and
out of a set's usable life. An application that only releases late would otherwise be refused tight orders, with no commits to show better.

On a full machine, prompt applications showed lags of about 4 ms with a spread of 3, while slow hand-overs took 10 ms. That was
counted twice, hence the last step. Real processes on 4 cores, before and after it:

| Run | The median | The mean and spread |
|---|---|---|
| Orders fulfilled in the independent check's crowd, before the step | 1,961 and 1,404 | 1,728 and 909 (traced) |
| The same after it, in shorter runs | 761 and 713 | 700 and 628 |
| The same, with the lag worked out less often (98a1365) | 697 and 927 | 743 and 984 |
| `overload --scale 0.5`, share of capacity, at 98a1365 | 0.902, 0.928, 0.922 | 0.918, 0.917, 0.932 |

The crowd fills 4 cores, so its runs are too noisy to show a cost of under about a tenth. With jittery disks and
messages in the virtual cluster, prompt applications get the same orders to within 0.3%.
