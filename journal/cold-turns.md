# Making a cold turn cheaper

*This describes the earlier core and its channel in Python, which [grants](grant-or-direct.md) and [a C module](native.md) have replaced. Commit c0a837b has that code.*

All figures are from one 32-core virtual machine with CPython 3.11.7, while other work kept it busy
(load average 13 to 38).

## The problem

Tidewater took about 8.5 cores, against a target of 4. A node wakes a few times a second, and finds
nothing in the processor's caches. So its cost follows the amount of code and data that a turn
touches. Sampling stacks in real nodes gave 19% to `wire/`, and in stations 25% to `wire/` and 37% to
`station/` and `simulator/`.

Runs one after another differ by 15% here. So the variants of each comparison ran at the same time,
each as its own `entlink bench` of `entlink scenario tidewater --scale 0.15 --seconds 12`. A ratio
is a variant's `service_cores` over the control's. Differences under 3% are noise.

## What helped: fewer calls (94603bc)

- A channel with at most 512 unacknowledged bytes sends them all in one datagram, with no window
  logic. An in-order segment is decoded where it lies.
- The host drops the second copy of a doubled datagram before the core sees it.
- Properties and enumerations on the path became attributes and flags.
- Nature knows the time of its next success, so catching up usually takes one comparison. A station
  leaves streams, stored heralds and channels alone unless they have work.

| Python calls an order, in a short virtual replay | Before | After |
|---|---|---|
| `wire/` | 1,131 | 600 |
| `simulator/` | 380 | 254 |
| `station/` | 230 | 136 |

The service's CPU fell to 0.91, 0.93, 0.92 and 0.92 of the control: about 6% in nodes and 18% in
stations. The median hand-over fell by 0.2 ms. A virtual replay of that scenario gave the same
history and truth as before, byte for byte.

I had hoped to halve the cost of these layers. But half the calls took only a third off `wire/`,
which is now 14% of a node. Over half of that is in the three functions that encrypt, decrypt and
decode. System calls are about a third of a node.

## What did not

| Change | Ratios | Verdict |
|---|---|---|
| `mypyc` on `wire/{channel,session,stream,clock}.py` | 0.99, 0.96, 1.01, 0.97, 0.97, 0.98 | 2%, where 12% would justify a compiler and two kinds of wheel |
| `poll` after each read, in place of the last read's exception | 1.00, 1.00 | Nothing |
| No look-up of new IDs in the archive: the most that a filter in memory could give | 1.00, 0.96, 1.03 | Sampling gives it 1.7% of a node. A filter needs a scan at each start. It was [built later](storage.md) |
| `PYTHONMALLOC=malloc` | 1.01, 1.02 | Nothing |
| The same, with the heap in huge pages | 0.95, 0.97 | Doubles the memory |
| Debian's Python 3.11, with profile-guided optimisation | 1.00, 0.97, 0.98 | The operator's choice |
| conda-forge's Python 3.13 | 0.94, 0.95, 1.00 | The operator's choice. Trying it showed that the launcher needed `os.pidfd_open`, which that build lacks |
| The service confined to 4 cores | 0.94, 0.92, 0.88, 0.88 | Hand-over p99 was 5.2, 6.8, 7.1 and 4.7 ms against 5.2, 6.1, 5.7 and 4.5. Left to the operator's `taskset` |

None needed more than a command or a few lines, and they were not committed. I expected most from
`mypyc`. Compiled code and a better-compiled interpreter both gain little, while fewer cores gain
more, which fits a process that waits for memory rather than one that runs too many instructions.

## Syncs

With `fdatasync` removed altogether, as a bound, one run took 0.93 of the CPU. The median answer fell
from 4.5 to 3.6 ms, and the median hand-over from 2.8 to 2.5 ms. So at this scale the disk is a small
part of both.

At the whole metro's rate it matters more. Here 200 processes made 2,400 syncs a second in all, each
choosing its method at random, while a replay used the same disk:

| Method | CPU | p50 | p99 |
|---|---|---|---|
| **`pwrite` and `fdatasync`** | 227 µs | 1.00 ms | 5.4 ms |
| `O_DSYNC` | 228 µs | 1.01 ms | 5.4 ms |
| `O_DSYNC` and `O_DIRECT`, 4 KiB | 224 µs | 1.00 ms | 5.7 ms |
| `O_DSYNC` and `O_DIRECT`, 1 KiB | 227 µs | 1.04 ms | 5.2 ms |

The method makes no difference, as [storage.md](storage.md) found for one process.

This ext4 has no journal, and seems to write the inode at each sync for the sake of its modification
time. Writing with `O_DIRECT` and then flushing the device through another, clean file avoids that.
In a quieter run it took 134 µs of CPU and 0.28 ms, against 181 µs and 0.39 ms. It was rejected
because nothing promises that it is durable, and on a copy-on-write file system it is not.

## How soon code goes cold

One piece of Python, which takes 31 µs in a loop:

| After | µs |
|---|---|
| A sleep of 0.5 ms | 55 |
| A sleep of 3 ms | 157 to 212 |
| A sleep of 10 ms | 293 to 322 |
| Spinning for 10 ms | 237 to 283 |

Reading all of the interpreter's code and the heap first brought 350 µs down to 214, at a cost of
1,074. So memory is about a third of it, and we take the rest to be branch prediction, which no
counter here can confirm. A turn costs what distinct code it runs, and warm timings mislead.

Single calls after a sleep of 12 ms, in µs, less the 7.5 of an empty one:

| Call | | Call | |
|---|---|---|---|
| `recv` | 18 | `sendto` | 37 |
| `recv` that raises `BlockingIOError` | 37 | the same, twice | 44 |
| `poll` on an empty socket | 12 | both copies by `UDP_SEGMENT` | 55 |
| Setting a timerfd through ctypes | 40 | `send` on a connected socket | 31 |
| AES-GCM, 200 bytes | 26 | ChaCha20-Poly1305 | 34 |

## A second round, on a quiet machine

The aim was a sixth off nodes and a third off stations. Variants of `tidewater` at a scale of 0.12 or
0.15 ran side by side, in most cases twice and in mirrored order, with 48 to 60 links a station process. Figures are
CPU over the control's, and 2% is noise.

| Change | Nodes | Stations | Verdict |
|---|---|---|---|
| **`poll` in place of the last read's exception** (658d2b5) | 0.98 | 0.95 | Kept. The busy machine had hidden it |
| The same, with timers on epoll's timeout and a cheaper ctypes call | 0.94 | 0.94 | The cheaper call was kept |
| All socket and timer calls in C, with `recvmmsg` and `sendmmsg` | 0.93 | 0.89 | 7% of the service, and 2% better than the row above. Not worth a compiler; not committed |
| Nodes' timers on epoll's timeout, up to 1 ms late (b8c2b1b) | 0.975 | 1.00 | It delays each drop of a stale half, which by estimate costs `overload` 0.0004 |
| The timerfd only for a sleep's last millisecond (d89ee81) | 0.99 | 1.04 | The second wake-up eats the gain |
| **No clock bounds or idle transmits where nobody needs them** (3f7eb87) | 0.99 | 0.98 | Kept, though within the noise |
| All that was kept, with [station-timing.md](station-timing.md) | 0.98 | 1.04 | |

In single runs of the whole metro, a scheduler slice of 0.3 ms took 5.47 cores and `SCHED_BATCH` 5.38,
against 5.16. The hand-over's p99 was 3.7 and 3.5 ms against 3.2.
Fewer station processes later took a tenth off stations ([processes.md](processes.md)).

These were priced from a trace, and not built:

- A second copy costs its sender 7 µs and its receiver about as much, and almost never a wake-up.
  Sending the device's commands once would save under 0.5%, and real loss would then idle qubits.
- Keep-alives, probes and bare acknowledgements are about 2 of an order's 21 node turns and 0.7 of its
  8.6 station turns, and about 3% of the CPU. They keep the clock bounds tight and find double losses.

`perf` gives 62% of both kinds of process to the interpreter, and 25% or so to the kernel, mostly for
waking the receiver, being woken and syncing. The aim was out of reach without moving the channel
itself to C.

## What is left

Even if these layers' Python cost nothing, the metro would not fit in 4 cores on this machine. That
needs fewer wake-ups an order, and less work in each of them above the channel.
