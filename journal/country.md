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

A fifth of the load kept the machines as busy as half of it, so the orders were not what filled them. The nodes' helper threads alone took 26 cores, where the trial would predict four.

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
- **`entlink usage` failed after 33 s, and `status` took 44 s.** All 3,000 nodes on eight cores of one machine were not ready after 120 s.
