# The load generator

The main number is the share of a link's capacity that is fulfilled. Every millisecond for which an
application holds its qubits too long comes straight out of it, so the generator must not be late.
All figures here are from a shared 32-core virtual machine with a load average of 10 or more.

## Timers

uvloop rounds timers to a millisecond. 1,500 timers of 1 to 5 ms, one after another:

| Timer | Early | p1 | p50 | p99 |
|---|---|---|---|---|
| `call_later` | 35% | −0.37 ms | 0.14 ms | 0.70 ms |
| `call_later`, set again while early | 0% | 0.15 ms | 0.68 ms | 1.17 ms |
| One `timerfd` in the same loop | 0% | 0.03 ms | 0.08 ms | 0.24 ms |

Plain `call_later` would cheat, by releasing a third of the qubits before `hold_ms` is up. Never
being early with it adds 0.7 ms to a 5 ms hold. So submissions, releases and the stall watchdog share
one `timerfd`. The other two were measured in a small script and never built into the generator.

## Writing the history

The guess was that appending to a file while 400 nodes sync on the same disk would stall the
generator, and that records would need a writer thread. That would also have let a kill take
records of pairs that were already acknowledged.

The guess was wrong. In `tidewater --seconds 20`, each of 7 generator processes made about 15,000
unbuffered writes: median 7 µs, worst 1.8 ms, 0.17 s in all out of 4.3 s of CPU. A process had about
100 stalls of over 1 ms, and at most 3 writes took that long. The rest were waits for a core: 0.75
to 0.8 s a process, by `/proc/self/schedstat`. So each record is written at once.

## Garbage collection

A client remembers its last 256 orders, and a process holds hundreds of clients, so full
collections are off and the start-up heap is frozen. With the default young threshold of 700, the
longest collection in that run still took 2.1 ms of CPU. At 250 they took 0.05 to 0.08 ms and at most
0.34, but fell in the middle of about one turn in twelve. They now run at the end of a timer's turn.

## Priority: tried, not kept

`nice -10` for the generator, on `overload --seconds 8 --scale 0.5` confined to three busy cores, in
alternating runs:

| Load average | Priority | Stalls | Submissions late, p99 | Share of capacity |
|---|---|---|---|---|
| 138 | normal | 2,077 | 9.4 ms | 0.22 |
| 136 | raised | 494 | 2.0 ms | 0.39 |
| 90 | normal | 254 | 1.7 ms | 0.88 |
| 73 | raised | 101 | 1.3 ms | 0.80 |
| 64 | normal | 183 | 1.9 ms | 0.89 |
| 51 | raised | 75 | 1.2 ms | 0.87 |

It more than halves the stalls, but the effect on the result is lost in the noise. It needs root,
and figures would then depend on who ran the command.

## Where its CPU goes

About 1.1 ms an order for both ends, at 300 orders a second in one process. Under `cProfile`, 29% is
inside the connection's `flush`, where the socket write wakes the node; recording is 5%.

Sampled again at 600 orders a second, it is as flat: socket writes 16%, waking and reading 15%, encoding
and writing records 7% (the write itself 3%), the loop's timers 4%. So records are still written one at
a time, and before the line that depends on them.

## How many processes

The first rule added processes until each was mostly idle, so that applications would not wait for each
other. That was a wrong guess. An idle process runs cold, which costs more than the queueing, and each
has a watchdog that wakes 500 times a second. Single runs of 4 to 6 s, with the machine to themselves:

| Scenario | Processes | Cores | Node's write to delivery, p50 | p99 | Answer p99 |
|---|---|---|---|---|---|
| `overload` | 8 | 0.69 | 147 µs | 350 µs | 5.8 ms |
| | **2** | 0.37 | 114 µs | 388 µs | 5.6 ms |
| `tidewater` | the first rule's | 1.12 | 149 µs | 387 µs | 6.3 ms |
| | **3** | 0.67 | 112 µs | 447 µs | 5.8 ms |
| A quarter of it at `--load 10` | 4 | 1.51 | 129 µs | 583 µs | 7.0 ms |
| | **2** | 1.04 | 117 µs | 719 µs | 6.8 ms |

Sharing does show in the p99 of a delivery, by about 0.1 ms, but not in those of whole answers and
hand-overs. There is now one process for every 3,000 hand-overs a second, 2,000 connections, or 16 orders
that fall due in the same millisecond: 4 for the metro where there were 8, and 10 at `--load 10` where
there were 16. From the last two rows, those 10 should take 4 to 5 cores.

## Releasing on time

A release was written about 0.1 ms after its hold: half for the timer, and half to make the line. The
generator now starts that much sooner, and waits out any remainder before it writes, so it is never early.
A fixed head start would be spent spinning on a faster or warmer core, so it follows what it has needed.
Submissions are not prepared ahead: an order's answer time should include the library's work.

## At ten times the metro's load

One process played a tenth of `tidewater --load 10`, 500 orders a second, which is a process's share of the
whole. It took 0.53 cores. By `perf` and `py-spy`, on a machine with a load average of 15:

| Where | Share |
|---|---|
| Socket writes, with the wake-up of the node | 15 to 25% |
| The event loop, and reading | about 20% |
| The client library and the player | most of the rest, with no function over 3% |
| Encoding and writing records | 3 to 4% |
| Setting the generator's timer, and the alarm that detects freezes | 2% each |

So the generator has little of its own left to save, and its CPU follows the number of lines that an order
takes. Records in a mapped file would save at most 3%, and were not tried.

The waste was in the order of work. A late generator submitted all of its overdue orders in one go, while
pairs decayed and holds ran over. It now submits one, and then lets the loop run. Three alternating runs of
`overload --seconds 8 --scale 0.25 --load 25` from one process, 2,900 orders a second:

| Submissions | Releases late, p99 | Hand-over p99 | Cores |
|---|---|---|---|
| All that are due | 3.9, 9.9, 1.1 ms | 18, 19, 16 ms | 0.58, 0.51, 0.58 |
| **One at a time** | 1.6, 0.9, 1.1 ms | 14, 12, 10 ms | 0.60, 0.59, 0.58 |

The price is a later end to a burst. With 30 orders at once from one process, which is twice what the pool
gives it, the submissions' p99 went from 2.5 to 5.7 ms to 6.1 to 12 ms, as they now take turns with their
answers.
