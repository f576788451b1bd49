# Making a cold turn cheaper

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

## What is left

Even if these layers' Python cost nothing, the metro would not fit in 4 cores on this machine. That
needs fewer wake-ups an order, and less work in each of them above the channel.
