# A hub's burst

*This describes workers behind a front. One process replaced them, and [workers without a front](workers.md) have replaced that. Commit c0a837b has that code.*

`hub` puts a sensing order on each of 120 links of one node at the same instant. One process fulfilled 22% of
them ([strain.md](strain.md)). The aim is over 90%, with 98% kept. All runs are of 6 to 20 s, on real processes on
one 32-core virtual machine, and single.

## Where the time goes

A process spends 2 to 3 ms on an order in a burst, so 120 are 300 ms of work. Even if all its time went on orders
that it fulfilled, it would reach about 50 of them, and a quarter off the cost would make that 65. The stations and
the load generator are not the limit: the simulator's p99 lateness was 0.3 ms, and the generator's 2.6 ms.

Before building anything, we split the scenario's hub into separate nodes, which shows the most that workers could
give. These two runs had no loss.

| The 120 links end at | Fulfilled | Kept |
|---|---|---|
| 4 nodes | 77.0% | 99.3% |
| 8 nodes | 99.2% | 99.6% |

## Workers behind a front (a68fe84)

| With 1% loss, and 16 workers unless it says otherwise | Fulfilled | Kept | Answer, median | Hand-over, p99 |
|---|---|---|---|---|
| `hub` in one process, as released | 21.8% | 98.4% | 27 ms | 24 ms |
| **`hub`** | **99.6%** | **99.6%** | 17 ms | 4.7 ms |
| the hub leads every link | 99.6% | 99.6% | 14 ms | 6.0 ms |
| it follows on every link | 99.4% | 99.7% | 21 ms | 5.2 ms |
| one application, on one connection, has all 120 orders | 99.4% | 99.4% | 21 ms | 6.1 ms |
| `busy-hub`: five orders a second on each link | 96.6% | 99.7% | 4.3 ms | 5.8 ms |

Again at ec193ed, after other work had made an order cheaper:

| | Fulfilled | Kept | Answer, median | Hand-over, p99 |
|---|---|---|---|---|
| `hub` | 99.8% | 99.8% | 12 ms | 3.7 ms |
| `hub`, with 8 workers | 99.9% | 99.9% | 13 ms | 4.6 ms |
| `busy-hub` | 97.1% | 99.8% | 2.9 ms | 3.4 ms |
| `hub`, with all 121 nodes, the stations and the applications on 8 cores | 48.2% | 95.9% | 33 ms | 27 ms |

Eight workers would do here. We kept one for ten links, as the hash is uneven and other machines are slower. The last
row is a miss: a burst is about 0.9 s of CPU across all those processes, and must be spent within 200 ms.

Against eight separate nodes, the front and sixteen workers added about 0.4 cores, 100 MB and 6 ms to a burst's
median answer. The metro's largest nodes have 14 to 19 links, and stay one process.

The choices below were reasoned, and only the chosen ones were built.

| Question | Chosen | Instead of |
|---|---|---|
| How datagrams find their worker | The front reads the one socket and passes them on. Workers send on it directly. | A port for each worker changes every peer's files and firewall. Steering in the kernel, with `SO_REUSEPORT` and a filter, saves a hop but cannot run in the virtual cluster. Both lose what one way in gives: a worker has an `accept` before any datagram that its answer led to. |
| Which worker has a link | A hash of its name | A table would spread links evenly with half the workers, but is one more thing to keep durable through reloads. |
| An order ID used on two links | Ask the other workers before each order | An index at the front needs an hour of names in memory, loaded at each start. Asking waits for the slowest worker, which is no worse than one process. |
| A receiver's `max_open` | A count in shared memory | Dividing the limit breaks `max_open=1`. Asking the front would keep the acceptance from sharing the admission's sync. |
| A worker dies | The whole node restarts | Restarting it alone means replaying every connection's state to it, and is a kind of fault that no other node has. |
| SIGSTOP reaches only the front | Workers stand still after 0.5 s without a beat | Left running, they would call orders `unconfirmed` whose verdicts were waiting at the front. |

Two faults were found by reading, after the seed search had passed, as its applications do neither thing. Requests
waited behind any application's look-up of the same name, so a stream of look-ups could fail another's order
(9bf9ad6). And those that were waiting were dropped if their client hung up (c5aff0c).

The seed search passed 4,338 cases in which every node was a hub. Two replays of a hub under kills, pauses, a wipe, a
rollback and a cut, with 2,396 and 3,372 orders, broke no promise.

## How much one process should admit

Turns still matter on a machine with few cores. These runs force one process. "Slow" makes it spin for as long again
as it works. Two to six ran side by side. Each cell is fulfilled / kept; the stated chances expected about 98.7% kept.

| Rule | 48 links | 48 links, slow | 120 links |
|---|---|---|---|
| As released: 4 ms a turn, and refusing at random when timers are late | 54% / 98.2% | | 21% / 96.4% |
| 4 ms a turn alone | 72% / 98.2% | 32% / 62% | 19% / 73% |
| A turn is the measured cost ÷ 0.8 (1f6e6a2) | 92% / 97.2% | 25% / 72% | 19% / 71% |
| ÷ 0.6 | 53% / 97.7% | 19% / 92% | 16% / 90% |
| ÷ 0.8, and a link queues afresh for 5 ms after a timer is 2 ms late | 74% / 98.3% | 16% / 93% | 9% / 97.2% |
| the same, with 4 ms a turn | | 40% / 88% | 15% / 91% |
| **÷ 0.8, and for 10 ms after one is 1 ms late** (ec193ed) | 63% / 98.8% | 15% / 94% | 9% / 98.9% |

We had expected the measured cost to be enough. It is not: a swamped process cannot be busy for more than all of the
time, so it understates the cost, and the refusals come first and hold up the earliest hand-overs. A follower's
refusal costs nearly a whole order, as the lead has already admitted it.

We chose true chances over volume, since workers give the volume. The price is that one process with 120 links now
fulfils 9% where it did 21%. The slow process still failed 13 orders where its chances expected 3. Its first burst,
before it has a measurement, is the likely cause, and remains a stated limit. With the rule of 5 ms, `tidewater
--scale 0.125 --load 10` was as before: 78.4% against 77.9% fulfilled.

A follower used to hold an admitted order for up to 40% of its deadline, after the lead had stated its chance. On a
virtual clock, orders with almost no time to spare waited 170 ms of their second. It now works out from the link's
physics what the stated chance can spare (74bce79).

## Warm links inside a burst

The hand-over p99 of `hub` rose from 6.8 ms to 17 once memories were kept warm. A process whose orders come in bursts
should start them cold ([warm-memory.md](warm-memory.md)), but it knew a burst only by 12 ms of booked work. A worker with
ten links never books that much. So a quarter of its orders found a set ready and handed it over inside the burst, in
twice the usual time. An order now also counts as part of a burst if clearly more than usual came just before it.

| `hub --scale 0.25`, three runs each | Orders ready within 12 ms of their answer | Hand-over p99, ms | Fulfilled |
|---|---|---|---|
| 4 shared cores, before | 86 to 116 | 20, 16, 21 | 69, 83, 78% |
| Always cold | 13 to 18 | 19, 18, 11 | 82, 81, 89% |
| **After** | 22 to 31 | 14, 15, 21 | 77, 84, 76% |
| An 8-core machine, before | | 9.4, 14.3, 11.7 | 97, 95, 96% |
| **After** | | 9.2, 9.1, 9.6 | 96, 98, 97% |

The gain is small beside the noise of these machines, and the full scenario on 32 cores was not run again.
