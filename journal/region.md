# The region on separate machines

The region is `tidewater --scale 2.5 --load 4`, which has 1,000 nodes and 5,000 orders a second. One machine of 32 cores
runs out of CPU at about half of that load, and its "hosts" share one kernel, one clock and one disk. So two questions needed separate machines.

1. **Does goodput grow with the machines**, up to 97% of what the virtual cluster fulfils with the same delay? It grows in proportion, but 15 hosts reach 94% at best.
2. **Does take-over hold under a real power cut, a real partition and a destroyed machine?** It holds, and links serve again in under 4 s.
   Applications need longer where hundreds share a few processes.

The machines were virtual, with 8 AMD EPYC cores each and a tunnelled network that uses those cores. A loop of Python took 35 to 88 ms on them, so they differ
by more than a factor of two. Their hosts also withheld CPU time, from none to 60%, and that changed from minute to minute. One more machine ran etcd,
with TLS. Every row below is a single run, and none is left out. Each group of machines was a different one.

## What had to be built

`entlink multihost` knew nothing of take-over, and its applications died with their node's host, so that no order could show a link serving again.
It now takes etcd's options. The applications of an `--expendable` host run on the standbys, which have their credentials already.

The audit must not excuse a lost host's links for ever. So each host notes when it learns of a move, and a silence between two hosts excuses a link only until then.

## The first runs, and what they showed

These ran ad5a7644 and b6e1c1ee.

| Run | Stored orders a second | Kept | Links back; receivers back | Audit |
|---|---|---|---|---|
| The metro on 4 hosts and a spare | 395 | 98.1% | | clean |
| The same, with a partition of 9 s | 358 | 98.6% | 5.0 s; 9.9 s | clean |
| The same, with a power cut | 306 | 96.2% | 5.3 s; 12.1 s | 1 `share_denied`, of an application that was not back |
| The region on 4 hosts | 346 | 82.3% | | 16 `late_outcome` |
| The region on 15 hosts, with a median of 13% withheld | 2,559 | 96.1% | | 1 `late_outcome`, 1 `share_denied` |
| The same with 0.3.0 | 1,941 | 97.9% | | 7 violations |
| The region on 15 hosts, of which one is destroyed | 2,191 | 94.2% | about 5.5 s; 8 s | 69 `late_outcome` |
| The metro on those 15 hosts, twice | 390, 413 | 97.0, 97.4% | | clean |
| The same with 0.3.0, in turn | 370, 379 | 97.1, 97.5% | | clean, 1 violation |

- **Outcomes came late while clients followed a move.** Replays on one machine use no TLS, so they had never shown this. A handshake costs a client 3 ms on a quick machine,
  and about 13 ms here, and a turn of the event loop could run 16 of them. Since e49b380a the client tells due outcomes between all steps of dialling.
- **The witnesses were asked only after the lease had lapsed.** That too takes a handshake for each node. They are now asked when a host has been silent for nearly its lease, for which
  every host probes all others. The move then came 2.7 to 2.8 s after the host was last heard, where it had taken 3.2 to 4.0 s. Other changes and other machines lie between those figures.
  I first meant to ask after any silence of 1.5 s. With a long lease, that would have kept the word of a node that had died since.
- **I expected to find something quadratic in a network file of 1.3 MB.** There was nothing: a host reads it in 50 ms, and a node its own part in 2.3 ms.
  A reload did build the node's TLS context anew, for 3 ms, and now keeps it.

## Take-over

The metro ran e300686f on four hosts and a spare, with seed 4413, so the lost host had 100 nodes. The region ran bbc246f4 on 15 hosts and no spare, with seed 4422.
`python -m benchmarks.lost_machine` gave the times, and compared the other links with a calm run, from the fault to the end. Every key order carried on.

| Fault | Links back | Last receiver back | Other links | Kept | Audit |
|---|---|---|---|---|---|
| The metro, calm, with 23% withheld from one host | | | | 97.6% | 1 `chances_overstated` |
| A partition of 9 s | 3.8 s | 8.1 s | 1.005 | 98.2% | clean |
| A power cut, and a start 7 s later | 3.9 s | 8.8 s | 1.011 | 98.6% | clean |
| A destroyed machine, with six processes for the applications instead of two | 3.7 s | 7.2 s | 0.989 | 97.7% | clean |
| The region, with a destroyed machine | 3.2 s | 4.0 s | 0.947 | 98.5% | 1 `share_denied` |

In the metro, the spare had to start 100 nodes, which took 1.4 s, and then do both sides of some 800 handshakes. Six processes helped less than I expected, so that machine as a whole is probably the limit.
In the region, 14 hosts shared that work. They were already half busy, so their own links fell to 0.90, 0.64 and 0.83 for three seconds. A spare host should avoid that dip, but the region was not tried with one.

## Goodput

These ran bbc246f4, on one scenario of 20 s with seed 4422. The median round trip was 2.2 to 2.7 ms, and its p99 17 to 26 ms.
With `delay` of 1.17 ms on every datagram, the virtual cluster fulfils 3,961 stored orders a second, and keeps 99.3%.

| Hosts | Most withheld from one | Stored orders a second | Of the virtual cluster's | Kept | Refused for `cpu` | The service's cores | Audit |
|---|---|---|---|---|---|---|---|
| 4 | 0% | 1,062 | 27% | 98.8% | 73% | 14.2 | clean |
| 8 | 8% | 2,323 | 59% | 98.5% | 40% | 26.5 | clean |
| 15 | 14% | 3,710 | 94% | 99.1% | 3% | 34.5 | clean |
| 15, with etcd | 10% | 3,692 | 93% | 99.0% | 3% | 34.5 | clean |
| 15 | 35% | 3,185 | 80% | 97.5% | 15% | 38.0 | 1 `share_denied` |

On 15 hosts, half of each machine is idle. What is missing there is refused for `cpu` or `delay` in about equal parts, and the virtual cluster has neither the stalls nor the round trips' long tail.
On 4 and 8 hosts, a third is idle while orders are shed. [Using that third](metro-under-overload.md) cost too many hand-overs on one machine.

Both `share_denied` were on one link. In the run that I read, its two applications were refused for `delay` in the first third of a second, and one of them again at 1.4 s, always at the same chance of 0.939.
That looks like a slow ping from when all clients connected, which later pings had not displaced. I did not confirm it, and it is in the known issues.
