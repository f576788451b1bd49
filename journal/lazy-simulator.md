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

Wake for messages only. The next wake-up must then be known exactly, without playing the future out:

- Gaps are drawn ahead at unit rate, as integer running sums. The time of the k-th success at the
  present rate is one multiplication.
- A change of rate discards the gap under way. The process has no memory, so this is exact.
- Streams share by stride scheduling. The usual smooth round robin, with running credits, can only be
  forecast by playing it; strides give a stream's k-th turn in closed form.
- Every change of rank sends a herald, so a forecast never has to look past one.
- Each batch has its own generator, because a late wake-up closes batches in another order.

`tests/simulator/test_laziness.py` plays random inputs three times: woken on time, woken far too
often, and woken late. Extra wake-ups must change no message and no time of sending.

## Details that mattered

- Attempt times must be unique. Each gap is 2 ns plus an exponential whose mean is 2 ns shorter, so
  the rate stays exact. One nanosecond is too little: the truth names pairs on the host's clock, and
  two neighbouring readings of a faster link clock can map to one.
- The first forecast computed each idle stream's next turn, which is quadratic in the streams. Now
  only a stream with a shorter batch than all before it is looked at.
