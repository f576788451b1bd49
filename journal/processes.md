# Starting and supervising 400 processes

Figures are from a busy 32-core virtual machine (load average 20 to 35).

## Fork from a preloaded parent

The metro must be ready in 15 s and 8 GB, and a killed node must serve again within 1 s. Both ways of
starting a part ship (`entlink node`, `entlink up`), so both were measured, with 100 nodes and 16
station processes:

| | A new interpreter each | Forked from the launcher |
|---|---|---|
| Until all nodes listen | 2.9 s | 1.1 s |
| CPU up to 2 s after that | 52 s | 8 s |
| Proportional set size | 2,090 MB | 899 MB |
| A killed node listens again | 313 to 363 ms | 21 to 24 ms |

Forked, the 400-node metro had every link serving after 3.5 s, in 3.4 GB. A node rolled back to an
old disk served again 226 to 254 ms after its start, of which the protocol requires 200.

The launcher is a process of its own, not the caller. A benchmark has threads and large heaps, which
are unsafe and costly to fork, and `PR_SET_PDEATHSIG` fires when the parent *thread* ends. The
launcher watches its owner through a pidfd: end-of-file on their socket is not enough, because the
owner's own forks inherit it.

Requests to parts are signals, because a write to a paused part's socket would block in the end.

## Links per station process

In one run of 300 links, a third each were hosted 100, 25 and 5 to a process. The thirds were rotated
over three runs of 12 s.

| Links a process | 100 | 25 | 5 |
|---|---|---|---|
| CPU, all three runs | 9.7 s | 11.8 s | 13.1 s |

Sharing is cheaper, but a process has one core. The metro's stations took 1.7 cores, and should carry
ten times its traffic, so the first default was 16 processes, with 4 to 75 links each.

We measured again on the whole metro, on a quiet machine, in single runs of 10 s. The nodes' CPU is the
control for the machine's drift.

| Processes | 16 | **8** | 4 |
|---|---|---|---|
| Stations' cores | 0.75 | 0.65 | 0.62 |
| The same, over the nodes' | 0.201 | 0.182 | 0.156 |
| Hand-over p50 and p99, ms | 1.72, 2.78 | 1.71, 2.80 | 1.88, 2.96 |
| Stations' cores in 7 s at `--load 10`, which filled the machine | 2.6 | 2.3 | |
| Stored orders fulfilled a second there | 1,188 | 1,362 | |

Nodes take five times the stations' CPU, so 32 cores are full before eight station processes are. The
default is now 8, with 4 to 150 links each. The price is that one process's crash darkens twice as many links.

## One network file

At 4,000 nodes and 32,000 applications the file is 3 MB. Reading and checking all of it takes 87 ms of
CPU, so 350 s for all nodes. A node instead skips the entries that are not its neighbours' with
`msgspec.Raw`, in 5.5 ms. A file for each node would be faster still, but then no single file says
what the network is.

## Ports

The first version (9583b80) probed for a random run of free ports. Nothing held them until the parts
started, and by estimate two networks would have collided in about one parallel test run in ten. Now
each port is left in `TIME_WAIT`, which fails other probes for a minute but not the node's own bind.
Ports are picked one by one, since such reservations soon leave no long run free.

## Durable edits

One `syncfs` after an edit looked cheaper than thousands of `fsync` calls. It waited 3.7 s for other
programs' dirty data on a three-node network, so each file is synced instead, after all are written.
`entlink init` then takes 18 s at 4,000 nodes with TLS and 32,000 credentials.

## Certificates

Each node has a self-signed certificate, which its credentials pin. With one authority and
certificates for host addresses, any node could pose as another on its host, and the authority's key
would need guarding. The cost is that a new certificate changes the credential files, which a new
token does anyway.
