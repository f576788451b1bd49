# A leaner client, at both sides of the socket

## The problem

The metro's applications took about 3 ms of CPU for an order, where a skeleton takes 0.5. The session itself takes 0.04 ms when it runs hot.
A sampling profile of one real generator, at 200 orders a second, showed where the rest went.

| Where | µs of 1,540 |
|---|---|
| System calls to wait, read and write | 330 |
| Asyncio's loop, selector and transports | 310 |
| The connection and its timer | 135 |
| The session | 430 |
| The player and its records | 155 |
| The generator's timer and its watch for freezes | 160 |

An order wakes its applications ten times, and each time their caches are cold. All figures here are from three cores of a busy shared machine.
Ratios are from two checkouts that ran side by side, and vary by about 3%.

## What was done

| Change | Gain |
|---|---|
| `Line` reads and writes the socket itself, with TLS as a filter on bytes. | The first four took the applications' CPU to 0.77 and 0.79 together. This one was not run alone. |
| A loop's connections share one alarm, which is left to ring when its timer is cancelled. | By the profile, the timers' share fell from 5% to 3%. |
| The generator's loop runs its readers straight from the wait, and gives asyncio a turn only on demand. | It gave 0.93 by itself. With `Line`, asyncio's share fell from 20% to 3%. |
| The session makes fewer calls for a line, and checks only the ID of an order that repeats the last one's terms. | Run hot, an order takes 33 to 37 µs where it took 40. |
| The generator rings the clients' timers from its own. | It gave 0.996 and 0.976. An outcome needs one pass of the loop, not three. |
| The node has one handler for each request, and no longer pings a client whose acknowledgement came with a release. | The nodes' CPU fell to 0.98. |

`AsyncClient` takes 0.80 and 0.93 of its earlier CPU in `benchmarks/client_delivery.py`, and `Client` 0.77 and 0.70. `Client` also leaves an early timer set, so that the
next order need not wake its thread. A refused order costs the session 7 µs when hot. Measured pairs were already cheap, at 0.05 to 0.6 µs each.

`Line` also removed three special cases. The blocking client needed a second descriptor to write from the caller's thread, it could not do that over TLS, and
over TLS a waiting line could not be read before an outcome was decided.

**The pings were a bug of real nodes alone.** A line that waits for a release is 5 ms old. The node excused it only if it had the same arrival time as the release, but a real
node reads its clock for each line. Counting the lines of a real run showed 0.9 needless pings an order, each of which woke both sides. The first fix excused any older line within 2 ms, and a test
showed that this hid a clock that had jumped back. Only an `ack` or a `verdict` is excused now.

## What was tried or weighed, and lost

- **One precise alarm for all timers.** Each hand-over sets a timer of 10 ms for the lines that wait for its release, and finishing those on a `timerfd` took 3%. They now have an alarm that may be rounded.
- **Records in a mapped file** (32058619). Page faults cost nearly what the writes had. Beside the nodes' CPU in the same runs, it gave 0.97 and 1.01, and was removed.
- **Huge pages and the nodes' compact heap for the generator.** Its CPU for an order was 1.00, 1.00 and 1.07 of the control's.
- **A CPU of its own for the generator.** It took 0.17 and 0.15 cores, against 0.19 and 0.15, and the service lost a core.
- **Handling the three lines of a release as one step at the node.** A client's turn must end with its first slow line, and a test holds it to that.
- **The receiver's last `ack` riding on its release.** That saves one wake-up of its node. But `complete` then reaches the requester after its own release, so the verdict needs a
  write and a wake-up of its own, and the outcome comes a hold later. It was not built. Every other `ack` of a short hold, and the verdict, already ride.
- **Watching for freezes less often.** It would save about 0.7 wake-ups an order in the metro, by arithmetic, but the audit would miss more of the waits that it must know of.

## What is left

A third of the generator's CPU is now in waiting, reading and writing, for 6.6 reads, 3.6 timers and 4.6 writes an order. The protocol needs each of those, unless `recorded` and `ended` wait for another line.
No other function has over 5%. The skeleton does not keep what a restarted node or an old disk may ask for, and that is most of the session's objects.
