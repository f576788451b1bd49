# The client library

The client is part of the protocol: delivery is its last reading of the clock, and it has the last
word on an order's outcome. So all its rules live in one session with no I/O, which real sockets and
the virtual cluster both run. Figures are from `benchmarks/client_cost.py` and
`benchmarks/client_delivery.py`, on a 32-core virtual machine that was busy with other work.

## Delivery is a pull

If the library stamped pairs as they arrived and queued them, an application that came late would get
decayed qubits with a true-looking stamp. So pairs wait unstamped until the application takes them,
and a timer loses them if it does not. For the same reason an order yields blocks, not single pairs:
the eighth pair of a lazily unpacked block would be returned long after its check.

Blocks are also cheap. The decoded columns become the block's own, and IDs are made only on request.

| µs of CPU for a measured pair, in blocks of | 10 | 100 | 1,000 |
|---|---|---|---|
| Columns | 0.96 | 0.16 | 0.06 |
| A NumPy array | 1.43 | 0.29 | 0.13 |
| An object for each pair | 1.50 | 0.56 | 0.39 |

We expected NumPy to be the fast way. It is slower than the lists that it is built from, so it is a
convenience, imported on first use.

## The blocking client

The usual way is an async client in a thread, with each call passed to it. The clock is then read in
one thread and the pairs returned in another. Instead each call is a generator, written once, that
both clients run in the caller's own task or thread; the blocking one shares the session under a lock.
All three are in the benchmark: 1,000 orders of 8 pairs, twice, at a load average of 38.

| | Stamp to application, p50 | p99 | CPU an order |
|---|---|---|---|
| Async | 56, 71 µs | 149, 283 µs | 1.0, 1.3 ms |
| Blocking, in the caller's thread | 127, 145 µs | 324, 750 µs | 1.6, 2.0 ms |
| Async client in a thread | 304, 262 µs | 1,901, 1,312 µs | 2.4, 2.4 ms |

The session itself takes 51 µs of that CPU when run hot. We did not break down the rest: wake-ups,
system calls and the event loop. uvloop in the blocking client's thread gave 1.05 to 1.34 ms against
1.08 to 1.71 ms in alternate runs, too close to call on that machine, so the thread uses plain asyncio.

A blocking client with no thread was not built: it could not answer a ping, or keep a deadline, while
the application computes.

## Checking input

The node hangs up on a malformed line, and the client repeats its orders when it reconnects, so one
bad order would cut off all the others until its deadline. The client therefore decodes its own
request with the node's decoder first. That costs 3.1 µs an order, and needs no second set of rules.

## What the first version got wrong

- It repeated every unrecorded verdict at once on reconnecting. A large backlog is over the node's
  request limits, so every new connection would have been dropped in turn. We found this by reading
  the limits. Verdicts now go 256 at a time, as earlier ones are recorded.
- `OrderIncoming` left the application to read the starting position from the order. Lost pairs in
  the same read had already moved it, which the seed search found. The event now carries it.

## Smaller choices

- The requester sends its `ack` even when its verdict follows at once. They then share one write, and
  the node needs no second meaning for a verdict.
- The last 256 finished orders are remembered, because a restarted node may offer their pairs again
  as lost. A repeat is told from a new order with the same name by its pair IDs, which only increase.
- Closing cancels open orders, measured ones too, unless they were detached. Otherwise a forgotten
  order would keep its share of the link until its deadline.
