# One node in several workers

docs/hubs.md says what an operator sees, and the modules of `node/workers/` describe their own parts. This design replaces [workers behind a front](hubs.md), which had lost to one process.

## The problem

`exchange` offers one hub 2,000 orders a second on 256 links. Its one process fulfilled about 250, and in virtual time the links fulfil all.
`python -m benchmarks.hubs` makes the runs of this page.

## The choices

Only the chosen ones were built, unless a row has figures.

| Question | Chosen | Instead of |
|---|---|---|
| How a datagram finds its worker | All share the node's port, and a socket filter picks the worker from the channel's ID. | The plan was a port for each worker, with each link's worker in `network.json`. Every neighbour, station, standby and firewall would then have to follow a change of workers. A front that reads all datagrams was the old design's bottleneck. |
| Which worker has a link | A range of hashes, cut so that all have equally many links. The folders' names record the cuts. | A hash modulo the number gives one of eight workers half as much again of 100 links. A table would need an entry for links that are new, removed or only on the disk, and a filter that grows with it. |
| Who chooses the number | The node, at its start. | `init` and `apply` cannot see the machine's CPUs, and a node can move to a smaller one. |
| How a client reaches a worker | Any worker takes the connection, and relays. No process sees more than its share of the lines. | The plan was that the library dials every worker. JSON clients would still need the relay, so there would be two paths, and a restart would cost each client eight TLS handshakes. The price of relaying is below. |
| A lane | A Unix socket for each connection and worker. | One stream between two workers would be cheaper to set up. But sockets get the listener's limits on each application's time and buffers, which a shared stream would need again. |
| Who answers commands | A foreman with no links. | The first worker could not wait for a paused one without stopping its own links. |
| A worker dies | The node restarts. | Restarting it alone would be a fault that no other node has. Clients could not tell which of their requests to repeat. |

## Rules that span links

| Rule | How the workers keep it |
|---|---|
| An ID names one order on all links. | Each worker marks its orders' names in shared memory. Before a worker places an order, it asks any other that has marked that name. |
| `max_open` counts all links. | Each worker keeps its count for each connection in shared memory, and draws a ticket there before it takes a place. Of the workers that ask at once, the lowest tickets get the places. |
| A receiver that has closed gets no order. | Its home marks it as closed in shared memory, as soon as the kernel reports the hang-up. |
| The last `drain` stands. | Each home writes its operators' latest drain or undoing to shared memory, with the time when it was made. Every worker follows the latest of these. A `drain` that may be older than the one that stands first waits for its client's `pong`. |
| Chances allow for a slow application. | The home times a new connection, and tells the others. |

None of this is on disk, and no worker ever holds a lock that another needs.

## Against one process

Each figure is one run of 8 s, on a virtual machine of 32 cores, with a fresh seed. Orders grew cheaper between the three commits. At 85ae38a a bug kept heralds' delays from being measured,
so chances and the load signal ignored them. Its column was not measured again after the fix.

| Share of orders, and share kept | Workers | 47aafbd | 7982552 | 85ae38a |
|---|---|---|---|---|
| `exchange` | 1 | | | 23.2%, 99.8% |
| | 8 | 99.4%, 99.8% | 43.8%, 97.6% † | 99.9%, 99.9% |
| | 12 | | | 99.9%, 99.9% |
| | 16 | 78.0%, 99.3% † | | |
| `pulse` | 1 | | 74.3%, 97.9% | |
| | 4 | 91.5%, 97.3% | | |
| | 8 | 97.4%, 98.0% | 97.6%, 98.9%; 97.3%, 98.6% | 96.8%, 99.1% |
| | 12 | | | 96.4%, 98.2% ‡; 98.0%, 99.0% |
| | 16 | | 97.8%, 99.3%; 97.5%, 99.3% | 96.9%, 99.4% |

† The machine's cores waited 38 and 94 s in all for their host's. ‡ The audit reported `chances_overstated`. The bug above is the likely cause, but that was not shown. Every other run passed.

`pulse` misses its 98%. Most of its refusals come in the first three or four seconds, and later seconds reach 97 to 100%. We did not trace them. More than eight workers
help it little, and make a restart dearer, so eight is the default.

| With the default workers | Result |
|---|---|
| `exchange --load 3` (7982552) | 2,375 orders a second, and 99.4% kept. |
| The load jumps from 1,000 to 2,000 orders a second (7982552) | No order was refused, and 5 failed. |
| Key orders on 48 fast links (47aafbd) | The links heralded 1.18 million pairs a second, and all 247 short orders a second met their 300 ms. |

`exchange` also ran for 20 s with three outages of 0.5 s, and with syncs 10 ms slower for 2 s. The audit passed each time.

| Eight workers | 47aafbd | 7982552, on a contended host | 85ae38a | Aim |
|---|---|---|---|---|
| It fulfils 95% again after a kill, in s | 2.3 | 3.9 | 1.3 | 1 |
| after a wipe | 2.4 | 1.9 | 1.6 | 2 |
| after a pause | 1.6 | 0.1 | 0.1 | |
| Orders while the disk is slow | 95% | 98 to 99% | 98% | |
| Orders outside the outages, counting the recoveries | 81.3% | 80.1% | 88.7% | 95% |

The peers' archives held only those few seconds.
Sharing out 720,000 archived orders among eight workers took 14.6 s.

## What the workers cost

These are single runs of `exchange --scale 0.13` on four cores, at 253 orders a second.

| | The hub's cores |
|---|---|
| One process | 0.55 |
| Eight workers, each asking all others about every ID that an application chose | 0.97 |
| Eight workers that do not ask | 0.76 |

We had guessed that asking would be cheap, as the questions of one turn shared a message. But a turn rarely has two, so each order woke seven workers. It also made such orders wait for any paused worker.
Each worker now marks its names in shared memory, and is asked only about a name that it has marked. A directory at the worker that a name hashes to would still cost a round trip, and would have to be rebuilt
from all ledgers. The remaining 0.2 cores are the relay, and eight cold caches in place of one.

## A crowd that reconnects

Every worker sees every client, so that cost grows with their number. Here 784 idle clients came back to a restarted hub of 128 links, on four cores.

| | The hub's CPU, s |
|---|---|
| One process | 0.5 |
| Eight workers, each of which pings each client until it is quick | 7.3 to 8.1 |
| Only the home pings, and tells the others. Lines that came together are relayed together. | 3.7 to 5.1 |
| The same with sixteen workers | 9.6 |

That CPU was also charged to orders, so they seemed dear for a second longer. Leaving greetings out of the charge cut the refusals for `cpu` after two restarts of a small hub from 319 and 291
to 165 and 194. One process had 139. [Bulletins](hub-restarts.md) have since replaced both the eager lanes and that charge.

## What went wrong

- The supervisor stopped a foreman before it killed the workers, so that none could be reaped meanwhile. When `entlink up` had just died, the foreman was set running again,
  as Linux does to an orphaned process group, and the supervisor waited for ever. It now only waits for the workers, which the kernel ends with their parent.
- A worker closed the descriptors that it had inherited, and its inherited log handler later closed one of those numbers again. By then that was the event loop's.
