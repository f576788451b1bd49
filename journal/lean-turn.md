# A lean turn

## The problem

Waiting, UDP, channels, timers, the log and clients' sockets took about 55% of a node's CPU. The aim was a quarter of that. **We did not get near it.**
The changes here take about 5% off a node, and [the layout of its memory](compact-heap.md) about three times as much.

## How we measured

The machine was a shared AMD EPYC with a load average of 30 to 50. A ratio *on the metro* is from `benchmarks.side_by_side` on `tidewater --scale 0.1`, on three cores.
It is good to about 3%. A *cold* ratio is from `benchmarks.cold_turns`, which times only the node's core, among 60 processes that evict each other's caches. The same code on both sides gave 1.003 and 0.983, so a ratio of 0.99 is within its noise.

## What was kept

| Change | Gain by itself |
|---|---|
| A node's channels are one `ChannelSet` in C. The loop answers probes, repeats and keeps alive without Python, and draws injected losses without it too. | 0.96 on the metro, where the applications' CPU was also 0.96 |
| A link looks at its sessions and silences only when a channel says that it is upset. Channels have slots. | 0.99 cold |
| An ordinary sync does not review the disk's state. This was measured together with the first slots. | 0.99 cold |
| Housekeeping and keep-alives wake once. To be punctual under any slew, a sleep of 2 s had to wake four times. | We did not time it alone. Waiting was a third of an idle node's 0.7 ms a second. |
| `make` prefers an interpreter that was built with profile-guided optimisation. | Debian's 3.11 against pyenv's: service 0.95, applications 0.91, hand-over 0.90 |

We expected far more of the first. But only about 2 of an order's 22 turns had no news. The first Python after a sleep also pays for warming the interpreter, so
part of the cost of what we removed just moved to the code that now runs first.

## What gained nothing

These were experiments of a few lines, and were not committed.

| Change | Result |
|---|---|
| Fewer bytecodes in `Node.advance` | 1.00 cold. It stayed, as it is no longer. |
| `min` and `max` with the fast calling convention, for an order's 260 calls | 1.01 cold |
| `O_DSYNC`, `O_DIRECT` or both, for a sync after a sleep | 111, 105 and 105 µs, against 113 |

These were priced from `perf` and not built, as each would gain well under 5%.

| Idea | It could save at most |
|---|---|
| Calling OpenSSL without `cryptography`'s wrapper | part of the cipher's 4.4% |
| A sync thread in C, which needs no GIL | 0.3% on the metro, 1.6% at eight times its load, and 3.6% on `overload` |
| Unix sockets for local clients | part of the 3.5% that sending to clients takes |
| One pass after a herald | about 1%, and the pairs would wait for the herald's other work |

## The distance to the roofline

| Share of the nodes' CPU on the metro | |
|---|---|
| Syncs, in the kernel | 8.8% |
| Sending datagrams, with the receivers' wake-ups | 7.2% |
| Sleeping and waking | 5.2% |
| Sending to clients | 3.5% |
| Reading | 1.0% |
| The cipher | 4.4% |
| Encoding and decoding | 3.4% |

That is a third of a node, and it falls only with the number of messages and syncs. So a quarter of 55% was out of reach for a turn alone.
The rest of the profile is flat: a function of a few lines costs 2 to 5 µs when it is cold.

## A mistake

Once housekeeping had left the turn's time to wake, an idle turn named no time at all. The main loop took that for a sleep beyond the next full collection, and
so collected at every idle turn. A profile of real processes showed it within a minute, and tests/runtime/test_main_loop.py now would.
