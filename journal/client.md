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

## The client's part of each wait

Nodes noted the time of every read and write, and we matched those to the history. Medians in µs, in 6 s runs
with the machine to themselves, on the same service with the old client and generator and with the new.
Each includes a system call of about 40 µs and the waking of a process.

| | `overload` | `tidewater` |
|---|---|---|
| Node's write of pairs, to delivery | 129 → 108 | 167 → 111 |
| Delivery, to the node's read of the receiver's `ack` | 152 → 148 | 200 → 138 |
| End of the hold, to the node's read of `release` | 200 → 138 | 225 → 141 |
| Due time, to the node's read of `order` | 272 → 259 | 345 → 277 |
| Node's write of `acknowledged`, until it is seen | 106 → 97 | 138 → 104 |

The session now runs less code for each line (34 µs an order when hot, from 48), timers are set after the
write, and a release overtakes the reports that waited for it. The rest of the gain is the
[generator's](load-generator.md). In all the client is 0.4 ms of an answer and 0.1 ms of a hand-over.

The two clients, called as an application would, with a hold of 5 ms:

| | Async | Blocking | Blocking, then computing |
|---|---|---|---|
| Node's write of pairs, to delivery | 385 → 311 | 573 → 380 | |
| `release`, to the node's read | 349 → 212 | 594 → 219 | 5,577 → 254 |
| CPU an order | 1,191 → 1,215 | 2,028 → 1,415 | |

- The blocking client left its writes to its thread, which waits 5 ms for the interpreter if the caller goes
  on computing. The caller now writes, except over TLS, whose state belongs to the loop.
- Asyncio mapped, shrank and unmapped 256 KiB for each read in that thread. A read buffer ends that.
- An async release is written at once. The price: an order placed straight after it is a second write, and
  reaches the node 0.3 ms later, while the qubits are free 0.14 ms sooner.

## The bytecodes of a stored order

A process wakes with cold caches, so its cost follows the distinct code that it runs. These are from
`benchmarks/client_bytecodes.py` on Python 3.11, for one order of 8 pairs at the requester, with the event loop's own.

| Before → after | Executed | Distinct | Functions | Arrival to delivery | System calls |
|---|---|---|---|---|---|
| Callbacks on uvloop | 4,593 → 3,152 | 2,317 → 1,822 | 73 → 59 | 446 → 335 | 12.4 → 12.4 |
| `AsyncClient` | 9,920 → 7,584 | 3,624 → 3,088 | 129 → 111 | 941 → 755 | 18 → 17 |
| `Client` | 11,404 → 7,837 | 3,852 → 3,285 | 142 → 122 | 1,267 → 604 | 14 → 14, and futexes |

Four lines arrive and two writes leave, so 10 system calls is the least. Run hot, the session alone went from 42 to 32 µs, on
a busy machine. By function, in executed bytecodes:

| Change | Gain |
|---|---|
| The fidelity bounds in one comprehension, and the IDs in one `map` | 340 |
| A table from a line's type to its handler, and expiry checked only when something could have expired | 240 |
| `Order`, `PairStream` and `Voids` are structs, whose defaults are set in C | 170 |
| One index of all known orders, and `is_over` as a field | 170 |
| An order's timer only ever moves earlier, so the narrower margin after `acknowledged` sets none | 100 |
| The default bases are not checked | 70 |
| `AsyncClient` writes an order at once, not in a further turn of the loop. A burst of orders is now a write each. | 250, and a system call |
| `Client` leaves the pairs' timer to the caller that they woke, as `AsyncClient` did | 480 before delivery |
| `Client` has a plain lock for each waiting call, not one `Condition` that wakes them all | about 250 |

- `map` with `str.format` ran no bytecode for an ID but was slower than the loop (257 against 219 ns). With `%` it takes 157.
- Half of what is left before an async delivery is asyncio's own turn, which a future needs to wake its task.
- Not built: leaving a finished order's timer to ring, which trades 40 bytecodes for a wake-up; and a `timerfd` for each
  client, which any thread could set, but at a system call each time.

## Repeating an ID

A repeat that took the order over at once could take it from a living client, whose node has just restarted. So the
node says whether the order is `attended`, and the library asks again after half a second, or five redials. `resume` does not
ask, as its caller says that the earlier client is gone.

A caller that gives up while `create` waits sends a verdict, not `cancel`. Only the holder's verdict counts, whereas `cancel`
would have ended the earlier client's order of that ID.

## The margin of a verdict

Each millisecond of the 4 ms margin costs 0.001 of `overload`'s capacity, so we asked whether a better timer
could do with 3. These are timers of 9 to 15 ms: 500 on an idle core, and 2,000 on cores shared with one
or three busy processes.

| Timer | Idle, p50 | Shared: over 3 ms late | over 4 ms |
|---|---|---|---|
| The event loop's | 0.72 ms | 56 | 31 |
| **The loop's, then a `timerfd` for the last 3 ms** | 0.14 ms | 54 | 16 |
| The loop's, then spinning for the last 2 ms | 0.00 ms | 63 | 37 |

A process that wakes on a busy core can wait for the scheduler's next tick, 4 ms here, and one that spins uses
up its turn. So no timer keeps promise 3 as surely in 3 ms as the old one did in 4, and the margin stays. A
margin that followed the lateness seen so far was not built: it would be smallest just when a quiet machine
becomes busy. The `timerfd` was kept, as it halves the late outcomes.

Outcomes still came late under faults, about 1 in 17,000. I had assumed that those were orders that nearly made it. But
of 793 stored orders that the client's own timer failed, in 80 s of the independent check on 4 cores, 746 had never been
answered, since a node was dead or paused. Such an order has almost nothing to gain from its last milliseconds, so it now
gives up 20 ms early, or a quarter of its deadline. In one run each, with other seeds and fault times:

| The library's unanswered stored orders | How many | Time to spare, 1st percentile by application | Late |
|---|---|---|---|
| The same margin as any order | 691 | 0.0 to 3.5 ms | 6 |
| **A wider one** | 1,104 | 4.9 to 16.5 ms | 1, in a process that stood still for 22 ms |

An acknowledged order keeps its 3 or 4 ms, where the main number pays for each one.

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

## A repeated ID and a live holder

At first the client waited half a second, looked the order up, and resumed it if nobody was attending. A node that
restarted in that time answered the look-up before the holder had redialled: the repeat took a live holder's order in
10 of 24 trials. Now the node decides, as it acts (`if_abandoned`).

- The node does not hold the request while it waits. A client that had timed out meanwhile would become the holder.
- It counts the holder's absence in steps between questions. An idle node cannot see that it was paused for a second.
- After a restart it waits 3 s. The 60 s that a silent holder gets for its verdict would outlast most deadlines.
- Claims on one order wait in line. With two take-overs under way at once, the record passes through a holder that
  is about to be replaced, and neither claim can be answered from it.

## Smaller choices

- The requester sends its `ack` even when its verdict follows at once. They then share one write, and
  the node needs no second meaning for a verdict.
- The last 256 finished orders are remembered, because a restarted node may offer their pairs again
  as lost. A repeat is told from a new order with the same name by its pair IDs, which only increase.
- Closing cancels open orders, measured ones too, unless they were detached. Otherwise a forgotten
  order would keep its share of the link until its deadline. An exception detaches them, as it should not do more
  harm than a kill.
