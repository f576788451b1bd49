# One node in several workers

docs/hubs.md has the design as it ships. It replaces [workers behind a front](hubs.md), which had lost to one process.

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

## What went wrong

- The supervisor stopped a foreman before it killed the workers, so that none could be reaped meanwhile. When `entlink up` had just died, the foreman was set running again,
  as Linux does to an orphaned process group, and the supervisor waited for ever. It now only waits for the workers, which the kernel ends with their parent.
- A worker closed the descriptors that it had inherited, and its inherited log handler later closed one of those numbers again. By then that was the event loop's.
