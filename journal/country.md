# The country on separate machines

The country is `field --scale 25`: 3,000 nodes, 9,000 links, 35,000 applications and 20,000 orders a second. A town takes 6.8 cores with its applications, so the country needs at least 170.
One machine can start all of its nodes, but cannot load them. So these questions need separate machines.

1. **Does the country fulfil 99% of what the virtual cluster does, and keep 99.5%?** If not, where does the time go?
2. **Do etcd, the recorders on PostgreSQL, `status` and the dashboard hold at that load?**
3. **When two machines are destroyed at once, does every link that kept one end serve again in 3 s,** with the other links within 2%, and the bills exact or with a named gap?

[The region](region.md) served 250 orders a second on each host of eight cores, and refused for `cpu` at 290. So the country, at 350 for each of 57 hosts, needs all sixty machines that its target allows.
A trial of three hosts with that many orders each comes first.

## The machines

They were virtual, with eight AMD EPYC cores each, and a tunnelled network that uses those cores and has a round trip of 2 ms or more. A loop of Python took 112 to 269 ms on them.
Their hosts withheld CPU time, more so the busier the cluster was. Three more machines ran etcd with TLS, and one of those ran PostgreSQL. Hosts were named, and all clients used TLS. Every run is listed.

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
- **Two nodes stayed down,** as each had its standby on the other destroyed machine. With 57 hosts that stand by for each other, two lost machines nearly always have such nodes. Their ten or so links that kept one end never served again, which misses the target too.
- **`status` took 15 s under that load, and 10 s on the idle network.** `usage` took 32 s. We did not open the dashboard.
- **The bills were exact on all but nine of 9,000 links, or named their doubt,** which 26 links did. Of the 149 figures that differed, 126 were of two nodes whose applications' own records had gone with a destroyed machine.
- **We traced 14 of the other 23, to one wrong answer.** `usage` called a link `complete`, but lacked its last 6 s of orders. The store had all of them later, so nothing was lost.
  The running hour counts as complete if a span of the link has been stored since the question. A recorder that is behind stores old spans, too. A span would have to say which question it answers. That is in the known issues.

## What would break first at 30,000 nodes

These are estimates from the figures above, for 570 hosts.

1. **A take-over, since every host reads the whole file.** At 47 MB that takes over 4 s on quiet machines, and the file passes the 32 MB that a host's shared memory takes. A move should be a small change on top of a version.
2. **The probes,** since each host asks every other four times a second. They would take a core on each host. A sample of hosts could vote as well.
3. **The record store.** PostgreSQL takes 20,000 to 29,000 orders a second behind its one lock, and 200,000 need several stores.
