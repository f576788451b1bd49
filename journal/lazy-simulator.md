# Waking the simulator only to send

## Problem

The metro makes 10,000 pairs a second within 4 cores, and a fast link makes over 100,000. Most
successes need no message when they happen: measured pairs are batched, and the lead wants a set of
stored pairs only once it is complete.

## Options

Both ran through `benchmarks/midpoint_alternatives.py` of commit 4308357. These are single runs of
thread CPU time on a shared, lightly loaded AMD EPYC machine. Sockets and the kernel's cost of a
wake-up are left out, which flatters the first option.

| Work | A wake-up for each success | A wake-up for each message |
|---|---|---|
| 1 stream, 200,000 pairs/s | 19.5 µs a pair | 0.7 µs |
| 8 streams, 200,000 pairs/s | 42.5 µs | 1.6 µs |
| 1 stream, 200 pairs/s | 22.5 µs | 1.7 µs |
| Sets of 8 stored pairs | 52.3 µs, 9 timer wake-ups a set | 25.0 µs, 1 a set |

The first option is the same code made to wake at each success, so it still pays for forecasts that
a purpose-built eager simulator would skip. Even so, its wake-ups alone rule it out.

## Decision

Wake for messages only. The next wake-up must then be known exactly:

- Gaps are drawn ahead at unit rate, and stretched to the rate of their time. A change of rule
  discards the gap under way. The process has no memory, so this is exact.
- Streams share by stride scheduling. The usual smooth round robin, with running credits, can only be
  forecast by playing it; strides give a stream's k-th turn in closed form.
- Each batch has its own generator, because a late wake-up closes batches in another order.
- Attempt times are at least 2 ns apart. The truth names pairs on the host's clock, and two
  neighbouring readings of a faster link clock can map to one.

`tests/simulator/test_laziness.py` plays random inputs on time, far too often, and late. Extra
wake-ups must change no message, and a station that keeps looking must herald no sooner.

## With local devices

Timers and `Keep` gave each order more commands, and the first version did all its work at each.
`python -m benchmarks.midpoint_cost` gives, for each admitted order, at 00d306e and now:

| | Bytecodes | Distinct in each turn | Writes of the truth | Saves |
|---|---|---|---|---|
| A set, one a second | 26,600 → 10,900 | 8,500 → 5,600 | 3.4 → 1.7 | 5.3 → 3.7 |
| A single pair | 24,100 → 9,000 | 7,600 → 4,800 | 3.0 → 1.2 | 5.4 → 3.2 |
| 8 one by one | 29,100 → 13,900 | 11,100 → 8,100 | 4.2 → 1.8 | 7.2 → 4.7 |
| A set, under overload | 20,100 → 12,900 | 11,000 → 8,300 | 3.1 → 1.8 | 4.9 → 3.7 |
| 100 measured | 25,100 → 26,400 | 10,500 → 17,000 | 1.0 | 0.9 |

Each change alone, by taking it out again. The figures are bytecodes, and distinct ones:

| Change | A set, one a second | Under overload |
|---|---|---|
| An order skips the idle time before it. It used to replay all of it, even hours | 6,900, 0 | 0 |
| A `Keep` or `Release` only amends the qubits' busy times, and only when something looks | 3,000, 3,000 | 2,300, 1,700 |
| The station looks at the optics only when they or its queue have changed | 1,400, 1,300 | 3,800, 2,600 |
| A release is recorded and saved with the link's next datagram | 400, 400, and 1.7 writes | 300, 300, and 1.3 writes |
| A forecast ends at the station's next wake-up | 0 | 1,200, 0 |

The memory remembers when its qubits were freed, and an amendment keeps the gaps. So the successes are
the same whenever it is made. A timer that runs out wakes nobody: the nature file has it.

The measured order lost. Its rate is now read every 100 ms, not 300, which it takes to notice a
twentieth of the rate within 0.3 s. Readings fall on common ticks, so a process wakes for them at
most ten times a second, however many links it has.

**Real processes gained far less.** With 180 links of `tidewater --scale 0.15` in one process, side by
side with 00d306e on a machine at a load of 50, CPU for a herald fell from 2.34 and 2.35 ms to 2.16 and
2.09, and wake-ups from 5.6 to 4.9. Under `overload` it fell by 5 and 7%. The bytecodes that went
were mostly warm loops. A wake-up that only takes a release costs 240 µs, and two fifths of the
process were its socket, timer and clocks, before those moved to C.

### Not kept

**A release that does not wake the process.** The bound was measured by sending each release with the
device's next datagram: 5.5 wake-ups a herald became 4.1, and 1.94 ms became 1.72. That is 11% of a
station and 2% of the service. Sent so late, it leaves the memory colder. To send it on time and not
wake would take a mark on the datagram, a second socket behind a `SO_REUSEPORT` filter, and a merge
of the two by their stamps. That was not built.

The other wake-ups are the arms, the herald's timer, and its acknowledgements, which bring the `Keep`.

## A herald's lateness

`overload --scale 0.25`, from a herald's time until it is ready to send, in µs. Two runs of each,
side by side but for the first row:

| The head start grows by | Median | Mean | Mean spin |
|---|---|---|---|
| nothing: no head start | 559 | 626 | 0 |
| 6 µs | 159, 155 | 355, 385 | 21 |
| 15 µs | 83, 86 | 266, 323 | 42 |
| **40 µs** | 5, 24 | 185, 319 | 80 |

The last costs a station 3% of its CPU, for about 0.001 of capacity. Only heralds get a head start,
since cheaper alarms used to shrink it, and the next forecast is made after the herald has left.

Running ahead must not pass a half's timer, since a `Keep` that is in time may not have arrived yet.
For the same reason the socket is read before each link advances.

## Noticing a dim link

The first meter compared one window's count with its mean. It is now Page's cumulative-sum test
against a few multiples of the estimate, which finds the start of the change and so has no window to
choose. Odds of e¹³ gave 2 false alarms in 4 × 10⁷ pairs; e¹⁵ gave none, but took over 2 s to see half
the rate on a warm memory in the worst of 300 runs.

Two details mattered. The expected count must follow the free qubits exactly: interpolating within
a gap made a long hold look like dimness. And one test must be against the calibration itself, or an
estimate of 0.9 never returns to 1.

A tunable link that serves at a low setting makes fewer pairs, and takes that much longer to notice. The rate of an idle link is not measured while it is as calibrated, so it has no false alarms.

## How the simulator keeps time

It works out nothing until something depends on it, and looks ahead only to know when to wake.

- **A memory that was left alone** is played success by success when it is next needed. If the trace
  of its start has faded by e⁶, or about 4,000 successes have passed, it is drawn from its stationary
  state instead: the count of Engset's loss system, with uniform ages.
- **Measured streams of several settings** each have their own fidelity and share of the pairs. Their
  successes come at the mean of their rates.
- **A command** takes effect when the kernel received it, however late the process reads it. The
  kernel's stamp is corrected for slews and jumps of the wall clock. A jump that is shorter than the
  command's wait can make it count late by that much.
- **A herald** is worked out up to 0.8 ms ahead and sent at its time. A process that wakes later than
  that binds the pairs late, as a slow station would.

The same inputs at the same times give the same pairs, however often the simulator is woken.

## What an order costs in 0.5.0

`python -m benchmarks.midpoint_cost` counts the work for each admitted order, on a virtual link of 20
qubits and 200 pairs a second, with CPython 3.11. A real process takes some datagrams together, and
its links share the rate meter's wake-ups.

| Order | Turns | Writes of the truth | Bytecodes |
|---|---|---|---|
| A set of 8 | 7.4 | 1.6 | 5,500 |
| A set of 8, under overload | 7.5 | 1.8 | 5,800 |
| A single pair | 6.5 | 1.2 | 3,900 |
| 8 one by one | 9.0 | 1.6 | 6,400 |
| 100 measured | 16.5 | 1.0 | 20,000 |

At 200,000 pairs a second, a measured pair takes 0.2 µs of CPU in one stream and 0.8 µs in eight, on a
virtual machine.
