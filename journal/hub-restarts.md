# A hub that restarts at its peak

## The problem

A killed hub of `exchange` took 1.3 s to serve again, and often refused orders for seconds more. It has 784 clients and 256 links.
`python -m benchmarks.hubs faults` prints each tenth of a second after each outage.

The small runs below shared their four cores with other work, and successive ones differed by up to half. They show where time goes, and little more.

## Greeting the clients

Each client had a lane to each of the eight workers, which made 5,488 sockets, each with a `hello`, an `accept` and their answers.

| Option | Result |
|---|---|
| **Bulletins, and a lane only when there is something to say.** This was chosen. | A client of one link has at most one lane. In one profile each, dialling and accepting fell from 420 to 130 ms, and gathering answers from 300 to 65 ms. The hub's whole CPU in the 3.4 s fell only from 5.4 to 4.7 s, as the cores were full throughout. |
| One stream between two workers for all lanes. It was not built. | It needs the listener's limits on time and buffers a second time. |
| A worker that ignores a client until an order names its application. It was not built. | It would save about 55 ms a worker, and every question about clients would have to wake them first. |
| Believing no ping while a crowd returns (3b22be7e). | It saved nothing that we could measure, and hid far clients for a second. |

At first a bulletin had the client's own lines, and each worker read them as if from a socket. A line that had waited 8 ms looked like a slow clock, so every worker pinged, and that opened every lane again.
A bulletin now says when the home read each request.

## The work of a restart is not the cost of orders

For some tenths of a second the workers are full, and hardly any order runs. The [cost of an order](booking-time.md) is CPU divided by orders, so it soared.
Leaving the greetings out of the stopwatch had missed handshakes, catch-ups, repeated verdicts and the neighbours' work. The process's and the machine's capacities now learn nothing
until 0.2 s after the last client has returned, and for at most 1.7 s. `tests/link/test_capacity.py` shows the effect in a model. The small runs were too noisy to show its own gain.

## A host that withholds CPU time

Such a host makes timers late at any load. A process took that for its own overload, and fell to 30% of its core. Its least share now falls from 70% to 30% as the lateness grows to 12 ms.
These figures are from the model in that test, with timers 3 ms late.

| The process is given | It used, before | and now | Mean backlog, before and now |
|---|---|---|---|
| all of a core | 28% of that | 57% | none |
| 60% | 47% | 85% | 0.1 and 2.6 ms |
| 40% | 72% | 87% | 1 and 17 ms |

The machine's capacity still takes withheld time for load. Reading the stolen time from the kernel is untried.

## Changing the number of workers

The copy costs about 18 µs an order, with no one step above a quarter of that. Each new ledger is now filled by a process of its own. Half a million orders took 2.4 s on four cores, where one process took 9.1 s.
Starting empty and copying from the peers would need no pause, but would leave finished orders on one disk for minutes.

An hour of `exchange` leaves each worker 900,000 archived orders. Indexing them adds 0.45 s to its start, and marking their names 0.17 s. The runs below have only seconds of archive.

## At full size

These are single runs on a virtual machine of 32 cores, at 455a3482 and 74803d99. Every one passed the audit. *Withheld* is the time that the cores waited for their host, beside the CPU time that they got.

| Run | Result | Withheld and used, s |
|---|---|---|
| `pulse`, two seeds | 98.4% with 98.7% kept, and 99.2% with 99.3%. Twelve or sixteen workers changed that by at most 0.2 points. Nearly all losses are missed hand-overs. | 7 and 159 |
| The load doubles | 99.7%, and no order was refused for `cpu`. | 22 and 271, with the next |
| Key traffic | 1.18 million heralds a second, and every short order was fulfilled. | |
| `exchange` with one process | 397 orders a second, with 99.8% kept | 41 and 309, with the next |
| `exchange --load 3` | 2,179 orders a second, with 98.9% kept | |
| Faults, eight workers | 69.5% outside the outages. No tenth of a second reached 95% within 4 s of the kill or the wipe. | 104 and 387 |
| Faults, twelve workers | 60.6%, with 99.1% kept | 134 and 372 |

Later runs, at 13a3cfb9 and 3a4704b2, mostly had a quiet host. They too passed the audit.

| Run | Result | Withheld and used, s |
|---|---|---|
| `exchange` | 99.9%, with 99.9% kept | 0 and 164 |
| `exchange` with one process | 473 orders a second, which misses the aim of 500 | 0 and 67 |
| `pulse` | 99.5%, with 99.5% kept | 0 and 24 |
| | 85.5%, with 89.2% kept | 22 and 39 |
| Faults | It fulfils 95% again 0.7 s after the kill, 1.5 s after the wipe and 0.1 s after the pause. It fulfils 93.3% outside the outages, which misses the aim of 95%. | 1 and 316 |
| | 2.4, 1.2 and 0.1 s, and 88.5% | 51 and 347 |

On a quiet host the kill costs about 0.4 s of orders, and the wipe 0.6 s. The largest part is still refused for `cpu`, and the next is placed by clients that have yet to reconnect.
