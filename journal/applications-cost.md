# What an order costs its applications

**The problem.** The metro's applications were to take 0.7 of the cores of 0.5.0. On a full machine they also take about a fifth of all the CPU.
**The target is missed.** Beside 0.5.0, on `tidewater --scale 0.4`, they took 0.92 and 0.97. This page has the ledger, the bound, and what lost.

## How we measured

Two checkouts that run side by side differ by 3% or more. So one replay ran two generators, each from its own checkout, and ran again with the two swapped.
Both then meet the same nodes and the same noise. A checkout against itself gave 1.001. The machine was shared, so the generators were often stalled, and watched for freezes more than on a quiet one.

## The ledger

A probe took the thread's CPU time around each pass of one generator's loop. Its own cost is in these figures. `tidewater` ran at 150 orders a second, and `swarm` at 360, of which a third were refused.

| Cause of the pass | `tidewater`: for each order | µs each | µs of 1,263 | `swarm`: µs of 684 | Python calls / bytecodes |
|---|---|---|---|---|---|
| Sleeping, waking and the loop | 12.0 | 23 | 276 | 139 | |
| An order is due | 0.84 | 165 | 139 | 106 | 35 / 1,005 |
| `acknowledged` | 0.82 | 52 | 43 | 28 | 17 / 582 |
| `incoming` | 0.80 | 75 | 60 | 40 | 23 / 704 |
| Stored pairs | 1.53 | 88 | 134 | 31 | 35 / 1,462 |
| Stored pairs, and the receiver's last `ack` | 0.78 | 110 | 87 | 41 | 37 / 1,514 |
| `complete`, and the verdict | 0.88 | 96 | 84 | 55 | 30 / 1,067 |
| A hold ends | 1.6 | 90 | 144 | 47 | 11 / 399 |
| `ended` | 0.91 | 57 | 52 | 36 | 24 / 781 |
| `recorded` | 0.91 | 29 | 26 | 21 | 14 / 436 |
| A timer with nothing to do | 1.58 | 36 | 57 | 42 | |
| Pings, mostly from the start | 0.62 | 45 | 28 | 1 | |
| Measured pairs | 0.13 | 150 | 20 | 42 | |
| A node's refusal | 0.06 | 98 | 5 | 16 | |
| Passes with several causes | 0.6 | | 108 | 39 | |

An order has about 8.5 reads, 5 writes and 12 waits. Each pass of the timer also sets two timers and reads two CPU clocks.
By `perf` the kernel has 34%: 13% in sleeping and waking, 12% in sending and 2% in reading. The interpreter has 54%, and msgspec 7%.

At 40 times the load, an order takes 208 µs. The library refuses three quarters of them by itself, for 74 µs each, of which the pass of the timer is half. A node's refusal takes 192 µs in two passes.

**The bound.** The cheapest read, `recorded`, takes 29 µs, an empty timer 36, a wake-up 23 and a write about 25. Passes that did nothing else would take about 800 µs, or 0.63.
So 0.7 leaves 85 µs for the library's and the player's work, which now takes about 460. Only fewer passes can reach it.

## What each change gains by itself

| Change | Applications' CPU | Kept? |
|---|---|---|
| Records are encoded and written in batches. Those of streams still come before the line that depends on them. | 0.98 | Yes. It also deletes the mapped tail. A kill can now take 0.5 s of records, and the audit has always allowed 2 s. |
| The generator reports every 0.5 s while it submits, and its CPU time is read from outside. | 0.975 | Yes. |
| A held-back order is not filed, and a pass submits up to four of them. | 0.95 at 40 times the load | Yes. |
| The table of checked terms is shared by a process's clients, and also serves equal terms. | Not measured alone | Yes, as `create_keep` makes new terms for each order. |
| `recorded` waits for the connection's next line, with no bound. | 1.00 | No. |
| So does `incoming`. | 0.94 for both | No. `receive` would return later, so only programs on the bare session could use it. |
| So does `ended`. | 0.92 for all three | No. A rare receiver would never hear its outcome. The commit is "Let a patient client's unawaited lines wait for its next one". |
| A quarter of the calls go: inlined helpers, small reads, the C clock, no check of an order or of a stage. | 0.95 | No. It was unsafe, and shows what flatter code could give. |
| No watch for freezes | 0.94 | No. The audit needs it, and each cheaper watch that we thought of excuses more or misses more. |
| One generator process, or two, in place of three, at 200 orders a second | 0.69 and 0.88, in successive runs, relative to the nodes' CPU | No. It would lower the figure and leave the library as it is, and the applications would wait for each other. `--generators` sets it. |

Without the last row, the gains on `tidewater` multiply to about 0.78.

## Wrong guesses

- **Batched records would save 8%,** as the profile gave the recorder half of that and its records the rest. Probably the next `ack` now pays for fetching the encoder.
- **`recorded` would save a whole pass.** We saw no gain, perhaps because it often shares a wake-up with the receiver's `ended`.
- **The pings were a cost of each order.** Nine in ten come before the first order.

## A second look

The aim was now half, and **nothing was changed.** A new profile agreed with the ledger: the interpreter has 63%, sleeping and waking 12%, sockets 10% and the codec 5%. So there are no two codecs to merge, and asyncio hardly runs.
A stored order runs about 6,200 distinct bytecodes of the session and the player, and no function has a tenth of them. About 180 of those are reads or writes of attributes that Python cannot specialise.
[A CPU of their own](reading-ahead.md#keeping-one-program-on-one-cpu) gave the generators 1.01. The bound above still stands, so half needs fewer lines between a client and its node.
