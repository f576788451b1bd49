# The nodes' CPU time for a stored order

**The problem.** The metro should take 0.6 of release 0.5.0's cores, with no more memory. It took 0.9, with 4% more memory, and nodes are 78% of it.
**The CPU time still misses its target.** One change gained about 5% of the nodes' time and 8% of the memory. The redesign that we expected most from gained 4%, and stayed out.

With the other changes of this release, three runs beside 0.5.0 took 0.83, 0.80 and 0.85 of its nodes' time for an order, and 0.88, 0.85 and 0.90 of its service's. They were of 16 s at a scale of 0.06, on three cores and a real disk.
So small a network took 7% more memory than with 0.5.0. The whole metro took 5,050 MB, where 0.5.0 took 5,300 in other runs.

## The ledger

A timer on each node's CPU clock noted its Python stack every 170 µs, on `tidewater --scale 0.1` for 30 s. That gave 72,000 samples of the main threads, which took about 7 ms for an order in 20.5 wake-ups.

| Work | Share, % |
|---|---|
| Sleeping, receiving, opening and decoding datagrams, all in C or the kernel | 16 |
| Sealing and sending 24 datagrams | 9 |
| Writing to clients and reading from them, with their JSON | 8 |
| The Python around each turn, message and line | 13 |
| Starting and ending syncs, `Synced`, and archiving | 10 |
| Admitting: the policy, and the lead around it | 12 |
| Placing an order, `Serve` and `Accepted` | 7 |
| Heralds | 7 |
| Releases, acknowledgements and verdicts | 7 |
| Timers, housekeeping and shipping records | 6 |
| Measured orders, test pairs, marks and the rest | 5 |

No line of Python that calls neither the kernel nor a codec has over 0.7%. `town` has 31 wake-ups for an order, but 11 of them only pass on datagrams that its injected delay has held back.

**The roofline** is the first three rows, a third of today's time, for as long as an order has these messages. The target needs a quarter off the nodes, which is over a third of all their Python.

## Gathering the hot code

`perf` gave a third of a node to the interpreter's main function. Nearly half of that was in loads of objects that never change: functions, their code, constants and types. Importing scatters those, and each page costs a walk of cold page tables.

So the launcher traces a short rehearsal, and replaces the 1,460 functions that it ran with copies, in the order of their first calls. That is `runtime/parts/hot_code.py`.
It uses only `code.replace` and `FunctionType`, where the [compact heap](compact-heap.md) needed an allocator of its own. It adds 0.2 s to the start of a machine with 16 parts or more.

| Method | Nodes' CPU time | Memory |
|---|---|---|
| Side by side at a scale of 0.05, six runs, of which five had a draft | 0.93, 0.90, 0.91, 0.93, 0.95, 0.94 | 0.98 to 1.01 |
| `cold_turns`, eight runs | 0.964 ± 0.009 | |
| The whole metro for 8 s on 32 quiet cores, in turn | 1.17, 0.95, 0.96 | 5,048 MB against 5,473 |

The 1.17 was that machine's first run, in which the applications took 1.12 too. We had not expected the memory, and have not traced it.

## Less code in each step

We trimmed the turn, a release, the start and end of a sync, and the housekeeping. Of 3,900 seeded traces, 3,892 stayed the same, and the rest probably differ in the order of two links' alarms.
A draft took 0.988 ± 0.014 in `cold_turns`, and 0.98 by the sampler, against the first rows of the ledger. So a dozen edits gained 1 or 2%.

## An end that wakes nobody

An order's end takes five wake-ups, or six on a slow disk, and only a receiver that wants its outcome waits for them. In the commit "Try an order's end that wakes nobody after its verdict", both ends still sync the verdict at once,
so [no power cut loses it](one-writer.md). But the node reads the end of that sync with its next wake-up, and `Synced` rides on the link's next datagram. Nothing hurries either, so this is a bound.

It took 17.0 wake-ups against 20.5. These are three runs in turn on 32 quiet cores, of 8 s, or of 6 s at load 10.

| | Before | Quiet end |
|---|---|---|
| `tidewater`, the nodes' ms for an order | 6.47, 5.79, 5.70 | 5.36, 5.73, 6.12 |
| That, over the applications' time in the same run | 5.5, 5.2, 5.0 | 4.9, 5.0, 4.8 |
| `town`, the nodes' ms for an order | 5.99, 6.48, 5.96 | 5.54, 5.60, 6.08 |
| `town`, the median wait in ms | 6.88, 7.22, 6.71 | 7.04, 6.99, 7.46 |
| `tidewater --load 10`, orders fulfilled | 10,980, 10,981, 10,882 | **12,014, 11,813, 12,508** |

**The work moves, and little of it goes.** A release that also ends a sync took about 80 µs longer. The last order's `Synced` now arrives just ahead of the next order, and delayed its answer by about 0.2 ms.

It stayed out. A receiver would hear its outcome seconds late, unless its client said that it can wait, and look-ups, a closing client and a drain would each have to hurry it. That brings back the patient clients that were removed with the resting verdicts.
**But a full machine gained a tenth, so it seemed worth building for that case alone.** [With a bound, it gained too little](quiet-syncs.md). We also ran it with only the quiet syncs, and with only the last `Synced` riding too. Three shared cores were too noisy to tell those apart.

## What else lost

| Design | Result |
|---|---|
| The copies share four tables of globals, with fresh numbers. It is the commit "Try shared tables of globals for the gathered code". | 0.985 ± 0.011. Loading globals fell from 6% to 3.7%. But a copy would not see a module's name being bound anew. |
| Each wake-up first prefetches the interpreter's main function. | 1.00, drawn at random for each wake-up. All nodes share that code, so the caches have it. |
| Every fourth node has its gathered code in a huge page, or its own objects too, or all of its heap. | Nothing, 0.98 and about 0.95 of a wake-up, for 2, 6 and 27 MB. |
| `PYTHONMALLOC=malloc`, which puts a link's parts side by side | 1.02 ± 0.02 |
| Structs with `gc=False` | 0.99 ± 0.02. Python 3.11 still does not specialise their stores. |
| Comparisons in place of `min`, in the turn | Its share stayed at 4.7%, and it ran more bytecodes. |

Only the first was committed, as the others took a few lines each.

## What we did not build

| Lead | Why not |
|---|---|
| One struct in place of the order, its reader, grant and hold, with steps that skip the turn | All the Python around a turn is 6%, and most steps set or clear an alarm. Halving any one row of the ledger gains 3 to 6%, and gives its rules a second home. |
| Archiving by name, so that an order is written once | Its encodings and the follower's copy are under 2%. A follower whose record has since changed would need the lead's. |
| The herald in place of `Shared` | About 1%, and a receiver would hear of an order only with its pairs. |
| A book before a lane's first order | A client does not name its receiver before it orders. |

**What stands in the way** is that no part is large. An order runs about 700 different functions, nearly all from cold memory, and a third of its time is its messages. The rest of the target needs fewer promises or messages, or nodes that are not Python.
