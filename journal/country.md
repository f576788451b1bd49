# The country on separate machines

The country is `field --scale 25`: 3,000 nodes, 9,000 links, 35,000 applications and 20,000 orders a second. A town takes 6.8 cores with its applications, so the country needs at least 170.
One machine can start all of its nodes, but cannot load them. So it needs separate machines.
Only they can say whether it fulfils its orders, and whether etcd, the recorders, the monitor and take-over hold at that load.

**The country misses its targets, and every run of it has failed the audit.** Its best run fulfilled 62% and kept 97.4%. The main cause is CPU time that the machines' hosts withhold, and we never had 57 sound machines.
Take-over and the bills hold, but a take-over is too slow and disturbs the other links. In a smaller, traced run, most `late_outcome` came from a fault of the client library, which is now mended.

| Commit | Load | Withheld: median, most | Fulfilled | Kept | Audit |
|---|---|---|---|---|---|
| b4b08a3c | a half | 13%, 64% | 51% | 94.5% | 73 `late_outcome`, 1 `chances_overstated` |
| b4b08a3c | a fifth, with two machines destroyed | 14%, 66% | 55% | 95.3% | 48 `late_outcome` |
| 0fcf4027 | a half, with two destroyed | 10%, 59% | 57% | 95.2% | 33 `late_outcome` |
| 0fcf4027 | whole | 10%, 51% | 42% | 95.0% | 26 `late_outcome` |
| 7e969d96 | whole, with two destroyed | 24% | 24% | 92% | 35 `late_outcome` |
| **9cfd826e** | **whole, with two destroyed** | 7%, 55% | **61.6%** | **97.4%** | 82 `late_outcome`, 1 `standstill` |
| 9cfd826e | a quarter, with two destroyed | 15%, 73% | 67.8% | 96.0% | 20 `late_outcome`, 7 `standstill` |

Four smaller trials are listed below. The target is 99% of what the virtual cluster fulfils. With 1 ms more on every datagram, that is 99.8% of `field` at scale 1.
Version 0.7.0 was played only [on 16 hosts](busy-hosts.md).

## The machines

They were virtual, with eight AMD EPYC cores each, and a tunnelled network that uses those cores and has a round trip of 2 ms or more. A loop of Python took 112 to 269 ms on them.
Their hosts withheld CPU time, more so the busier the cluster was. [The region](region.md) had served 250 orders a second on each host, so the country, at 350 for each of 57, needs all sixty machines that its target allows. Three machines ran etcd with TLS, and one of those ran PostgreSQL. Hosts were named, and all clients used TLS.

## The release's runs, at 9cfd826e

Since [the third run](#the-third-run-at-7e969d96), each part has a second standby, `usage` needs proof for the running hour, and `status` knocks at the nodes in turns. One machine cannot load the country, nor lose a machine.

1. With two machines destroyed at once under load, does every link that kept one end serve again, also where a node's first standby was the other machine? Is that within 3 s, with the other links within 2%?
2. Are the bills exact or with a named gap, and is no link falsely `complete`?
3. Does `status` answer in 5 s, how long does `usage` take, and is the dashboard usable in a real browser?
4. What share is fulfilled and kept, by the CPU time that each host loses?
5. Every run had `late_outcome`. Was the client library late while it ran, or was its process not running?

We played 40 s of the whole load with seed 7102 on 57 hosts, and then a quarter of it with seed 7103 on the 55 that were left. Two machines were destroyed after 20 s of each.
The nodes' disks were in memory. Under a short load beforehand, ten machines lost over a quarter of their CPU time. We replaced none, as that is done one at a time, and the worst ones were mostly others a minute later.

### Fulfilled and kept

This table has the ten seconds before the loss, in which `status` and the dashboard were asking too. It sorts the orders by the worse of their two hosts.

| Withheld from the worse host | Hosts | Fulfilled and kept at the whole load | Hosts | The same at a quarter |
|---|---|---|---|---|
| up to 2% | 7 | 94.4% of 2,134, and 99.8% | 8 | 99.5% of 1,090, and 99.9% |
| up to 5% | 12 | 94.7%, 99.7% | 5 | 98.5%, 99.8% |
| up to 10% | 15 | 84.8%, 98.7% | 8 | 97.8%, 99.6% |
| up to 20% | 12 | 74.5%, 98.4% | 9 | 94.1%, 99.1% |
| more | 9 | 24.1%, 91.0% | 23 | 52.8%, 93.1% |

So even the sound machines missed 99% at the whole load, where earlier runs had 98.9% and 99.6%. We did not find out why. Of all that was not fulfilled, five in six were refused for `cpu`, while the median host was 32% idle.

### The take-over

**At the whole load, all 590 links that kept one end came back, but not within 3 s.** One version moved 106 parts. The first host had it 1.9 s after the loss, the median one after 2.5 s, and the last after 3.7 s.

| Seconds since the loss | before | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|---|
| Fulfilled on links that kept one end | 0.48 | 0 | 0 | 0 | 0.06 | 0.30 | 0.47 | 0.52 | 0.59 |
| On the other links | 0.68 | 0.68 | 0.67 | 0.51 | **0.35** | 0.48 | 0.58 | 0.63 | 0.64 |
| On those of them whose hosts lost at most 5% | 0.96 | 0.95 | 0.92 | 0.72 | **0.61** | 0.69 | 0.79 | 0.83 | 0.86 |

The median link last refused an order as out of service after 3.2 s, and nine in ten by 4.3 s. `benchmarks.lost_machine` gives 7.1 s for the whole spell. Nineteen links fulfilled nothing in the 20 s that were left, mostly for `cpu`, and `status` then found them idle.
The other links lost half of their goodput for a second, where 2% is allowed. They fell when the new version came, and not when the machines went.

**The second standby works.** Two nodes had the other destroyed machine as their first standby, and their six links fulfilled orders again after 3.8 to 5.5 s. The 25 links that lost both ends waited for an operator, as they should.

At a quarter of the load, the spell took 4.8 s. The other links fell from 0.70 to 0.59, and those on sound hosts from 1.00 to 0.90 for one second.

**Three living hosts were taken over too,** each while it lost 56 to 88% of its CPU time. Two were starting their nodes, before any order. The third went 2 s before the two machines of the second run, and so **12 more links stayed down there.**

- Two of its nodes had just moved to the destroyed machines. A part is taken over only once a minute, so their 11 links waited for 58 s.
- Another node had not yet caught up from a neighbour on a destroyed machine, so their link waited for an operator.
- That host's applications took 36 to 45 s to reach their moved nodes. That gave six `standstill`, as a key order waits for its applications. The audit excuses each freeze, but not the backlog of hundreds of handshakes.

The other `standstill`, one in each run, were on links that waited for an operator. That is a fault of the audit, and is in the known issues.

### The bills

**No link was falsely `complete`.** At the whole load, no figure of 66,300 accounts differed from the applications' records. The 25 links that lost both ends were `unverified`, and the rest `complete`.

At a quarter, seven links were `unverified` and seven `incomplete`, each with its time. `benchmarks.lost_machine` found 1,106 figures of 173 `complete` links that differed, which I first took for a wrong answer.
But the starved host had submitted 1,465 orders only after the question, and its key orders were still running. So we counted, for each account, the orders that were fulfilled before each question. No `complete` link of either run lacked one.

### The commands and the dashboard

| | Whole load | A quarter |
|---|---|---|
| `status` under load, against a target of 5 s | **15.2 s** | **16.6 s** |
| `status` after the last order, three times | **8.2 to 9.1 s** | **8.2 to 9.4 s** |
| `usage`, 1.5 s after the last order, and then again | 50 s, 11 s | 20 s, 12 s |
| Loading the dashboard in Chromium, under load | 2.1 s | 2.0 s |
| A hover, a click and a zoom there: medians, and the worst of 30 | 0.2, 0.6 and 0.2 s; 3.3 s | 0.2, 0.4 and 0.2 s; 5.2 s |
| The page's data of 3 to 5 MB; `/metrics` of 19 to 28 MB | 0.06 s; 3.5 to 5.5 s | 0.04 s; 4.0 to 5.8 s |

`status` took 30 to 35 s of CPU time each time, on a machine of eight cores. Under load it called no living node silent.
The dashboard is usable, with an occasional pause, in a browser that had no GPU. It polls each node every 30 s, so its rates lag: 33 s into the load, it still showed 44 orders a second.

### The late outcomes

Earlier we blamed starvation, since each late outcome had several freezes before it. **That was mostly wrong.** Between its freezes, the process often seemed to run for 5 to 20 ms and to record nothing.
So we played `field --scale 7` for 60 s on 16 hosts, which is the same load for each, and destroyed one. A temporary change made the freeze watcher note the stack twice a millisecond while a timer was overdue.

**In 23 of 26 cases, the client's loop was asleep in `Thread.start`.** The library looks a host name up in a new thread, up to once a second for each address that it dials or knocks at. `Thread.start` waits until that thread has run, which took up to 100 ms there.
The loop could have run meanwhile, so the audit was right. Replays on one machine use numeric addresses, which need no thread. The library now starts the thread without waiting, since "Do not hold up outcomes while a look-up's thread starts".

| Seed 7104, on two different sets of 16 machines | Withheld: median, most | Fulfilled | Kept | Excused by a freeze | `late_outcome` | Of those, in `Thread.start` |
|---|---|---|---|---|---|---|
| Before | 11%, 63% | 62% | 97.1% | 2,577 | 26 | 23 |
| After | 15%, 57% | 44% | 95.5% | 4,381 | 3 | 0 |

The second set of machines was worse, and these single runs cannot show whether the change costs goodput. The country itself was not played again, and its own 102 cases have no stacks. The audit is unchanged, and these six cases remain.

- **Five ran for 5.0 to 8.3 ms in all, in scraps between freezes that took most of the delay.** The audit allows 5 ms, and at most 0.2 ms for each outcome that went first. Two told 14 outcomes first, at about 0.45 ms each.
  In two others the watcher's own alarms nested, up to nine deep, and used much of that time. The fifth told a refusal and submitted an order first. This is the known issue of many short freezes.
- **One was charged 29 ms of CPU time with no alarm handled, while it sent a release.** Its host probably stopped it unseen. The watcher doubts such a spell only up to 20 ms, as a long call into C looks the same.

## The first runs, at b4b08a3c

| Run | Fulfilled | Kept | Withheld: median, most | Audit |
|---|---|---|---|---|
| A trial of four hosts, each with 350 orders a second | 42% | not read | 4%, 42% | It ran out of memory. |
| The same with 175 each | 97.3%, and 99.1% of stored orders after 8 s | 99.87% | 4%, 7% | clean |
| The country at half its load, which is 175 for each host | **51%** | 94.5% | 13%, 64% | 73 `late_outcome`, 1 `chances_overstated` |
| At a fifth of its load, with two machines destroyed | **55%** | 95.3% | 14%, 66% | 48 `late_outcome` |

A fifth of the load kept the machines as busy as half of it, so the orders were not what filled them. The nodes' other threads, which sync and do TLS handshakes, took 26 cores. With the changes below they take six.

**The wardens were making work for each other.** Each asked etcd for all 57 reports whenever one had changed, in the loop that also renews its lease. A slow round let a lease lapse.
Every host then dialled its nodes by TLS to ask about that host, and wrote a new report, which slowed the next round. A change in the set of missing hosts began the whole inquiry again.
The logs had 15,478 lines that a host seemed lost, and 111 lapses. Most hosts had no lease, which rightly forbids a take-over. **So the destroyed machines' links were down for 90 s,** until the load had ended.
No run with 15 hosts had shown this, since the work grows with the square of their number.

| Change | Why |
|---|---|
| A thread with its own connection renews the lease, unless the loop has stood still for three leases. | A busy loop no longer causes a lapse. |
| A lapse starts an inquiry only if some host also finds its holder silent. | Nothing else can lead to a take-over. |
| An inquiry asks only the nodes with links to a newly missing host, on connections that stay open for two minutes. | A handshake took about 5 ms, at each of up to 52 nodes on each host. |
| A warden fetches only the values that have changed. | It fetched all of them, four times a second. |
| Standbys take turns to write the version: two at once, and twice as many every 0.2 s. | All 55 would have encoded and uploaded it together. |

The runs found three more faults.

- **The audit took 7 MB or more for each link,** since tickets' pair numbers jump, and it kept arrays by number. Such numbers now go into dictionaries, and the trial's audit takes 223 MB.
- **Every process followed every injected fault of the country,** which has 15,000. Each now keeps only those near it.
- **`status` took 44 s, and `entlink usage` had not answered when the run ended.** Each recorder dialled all of its nodes at once, and thousands of those handshakes timed out. For that reason too, 3,000 nodes on eight cores of one machine were not ready after 120 s.

## The second runs, at 0fcf4027

These were on a new set of machines. No lease lapsed, no part moved by mistake, and 174 lines said that a host seemed lost.

| Run | Fulfilled | Kept | Withheld: median, most | Audit |
|---|---|---|---|---|
| Half the load, with two machines destroyed after 16 s | **57%** | 95.2% | 10%, 59% | 33 `late_outcome` |
| The whole load | **42%**, or 8,400 a second | 95.0% | 10%, 51% | 26 `late_outcome` |

**The country misses its target by far, and the cause is the CPU time that the machines' hosts withhold.** This table sorts the orders by the worse of their two hosts.

| Withheld from the worse host | Hosts | Fulfilled at half the load | Hosts | Fulfilled at the whole load | Idle there | Nodes queued there, cores |
|---|---|---|---|---|---|---|
| up to 2% | 4 | 99.4% of 640 | 5 | **98.9%** of 2,058 | 36% | 2.5 |
| up to 5% | 11 | 96.8% | 9 | 96.0% | 31% | 4.2 |
| up to 10% | 13 | 92.4% | 15 | 71.6% | 26% | 7.0 |
| up to 20% | 10 | 82.8% | 13 | 51.8% | 25% | 8.8 |
| more | 17 | 35.7% | 15 | 21.0% | 17% | 12.6 |

A host that gets its CPUs nearly carries its 350 orders a second. But a link needs two hosts, and neighbours are spread over all of them, so a quarter of bad hosts spoils nearly half of all links.
At the whole load, the best host fulfilled 74% of its applications' orders, the median one 50%, the one at 90% only 9%, and the last 1%.
The first row rests on few hosts, and busy hosts may also be withheld more, so it does not prove that 57 sound machines would do as well.

| Where the time went at the whole load | |
|---|---|
| `prompt`'s wait at p50, p90 and p99, of those fulfilled | 20, 35 and 46 ms. With the tunnels' delay added on one quiet machine, it is 10, 14 and 24. |
| The median host | 37% in user code, 23% in the kernel, 2% waiting for its disk, 25% idle and 10% withheld |
| Cores, of 456 | nodes 144, applications and supervisors 46, stations 25, recorders 1.2. On three hosts, the tunnels took 6 to 8% and the warden 1 to 2%. |
| A node's run | It took 183 µs, after a wait of 729 µs for a CPU. |

**The take-over took about 4 to 6 s, against a target of 3.** Both hosts seemed lost after about 0.6 s, and one version moved all their 105 parts. Half of the hosts had it after 3.8 s, 90% after 4.5 s, and the last after 5.8 s.
The links served as well as before from the seventh second. The other links fell from 0.58 to 0.34 for one second, where 2% is allowed. We did not get the bills of this run, as `usage` had not answered after 54 s.

Each step of a take-over reads or writes the whole network file of 4.7 MB. On a quiet machine, encoding it takes 40 ms, adding it 140, fetching it 60 to 120, saving it 60 and sharing it out 190.
Those steps follow each other, and a starved host takes several times as long for each.

**Each `late_outcome` was a `failed` that came 0.3 to 112 ms late.** We read ten. Each was in a process that ran about 300 applications, and that had been kept from its CPU between two and twelve times in the 40 ms before.

## The third run, at 7e969d96

This had the whole load, and two machines were destroyed after 16 s. The hosts withheld a median of 24%, and over a fifth from 30 of the 55 machines. So it says little about the code's changes.
**It fulfilled 24% of the orders, and kept 92%.** The audit found 35 `late_outcome`, and nothing else. Links between the four hosts that lost at most 2% fulfilled 99.6% of their 557 orders.

- **The wardens held.** No lease lapsed, and no part moved by mistake. One version moved 107 parts. The median host had it 1.7 s after the two had seemed lost, and the last one 3.7 s after.
  The first links served again after about 3 s, and all took about 6 s to return to the level of the others. Those fell from 0.23 to 0.13 for two seconds.
- **Two nodes stayed down,** as each had its standby on the other destroyed machine. With 57 hosts that stand by for each other, two lost machines nearly always have such nodes. Their ten or so links that kept one end never served again, which misses the target too. Parts now have [a second standby](take-over.md#a-host-and-its-standby-together).
- **`status` took 15 s under that load, and 10 s on the idle network.** `usage` took 32 s. We did not open the dashboard.
- **The bills were exact on all but nine of 9,000 links, or named their doubt,** which 26 links did. Of the 149 figures that differed, 126 were of two nodes whose applications' own records had gone with a destroyed machine.
- **We traced 14 of the other 23, to one wrong answer.** `usage` called a link `complete`, but lacked its last 6 s of orders. The store had all of them later, so nothing was lost.
  The running hour counts as complete if a span of the link has been stored since the question. A recorder that is behind stores old spans, too. A span now has to say which question it answers.

## What would break first at 30,000 nodes

These are estimates from the figures above, for 570 hosts.

1. **A take-over, since every host reads the whole file.** At 47 MB that takes over 4 s on quiet machines, and the file passes the 32 MB that a host's shared memory takes. A move should be a small change on top of a version.
2. **The probes,** since each host asks every other four times a second. They would take a core on each host. A sample of hosts could vote as well.
3. **The record store.** PostgreSQL takes 20,000 to 29,000 orders a second behind its one lock, and 200,000 need several stores.
