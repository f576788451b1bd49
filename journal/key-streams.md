# What a key stream costs on a slow link

## The problem

`tidewater-serial` has 1,000 key orders, each on a link of 10 pairs a second, beside 475 stored orders a second. It took 0.88 of the cores of 0.3.0, where the aim is 0.4. **We did not get near that.**

## The roofline

A batch has about 25 pairs, and costs the same for 1 or 200. Both disks must have it before either application does. That needs these steps.

| For one batch | Needed | Today |
|---|---|---|
| Syncs | 2 | 2 |
| The nodes' wake-ups | 5: the batch, its commit, the follower's `Synced`, and two `ack`s | 6, as the follower's outcomes come before their commit |
| The station's wake-ups | 1 | 2, with the lead's acknowledgement |

So a batch is near its floor, and only fewer batches would help. The deadline of three hours would allow one a minute, but a reader is to get pairs about every 4 s.
That gives 0.65 batches for each stored order, which take a fifth of the service's CPU. **With free batches the scenario would still take over 0.6 of 0.3.0's cores.** The rest is its stored orders, which
cost what [any does](fewer-wake-ups.md#the-distance-that-is-left).

## What changed

We counted the turns of real nodes by their first input, on 48 nodes and three cores of a busy machine. The counts are for each stored order.

| Change | Its own effect |
|---|---|
| A node that seldom syncs does so on its own thread, even while a herald may come. | Turns that only end a sync fell from 1.5 to 0.24. |
| A served order takes back its alarm for reading the link's clock. | That alarm's turns fell from 0.47 to 0.06. |
| The policy counts a batch once, and not again after each sync and acknowledgement. | It had run five times a batch, for 4% of the nodes' CPU. |
| Batches no longer close together on ticks of 100 ms. | It was not measured alone. |
| All four, side by side with a control | The nodes took 0.95 of the CPU, and the stations 1.06. The hand-over's p99 was 5.3 ms against 13. That is one noisy run. |
| A long batch's outcomes are not acknowledged. | That is two datagrams fewer for each batch. It was too small to time. |

Usage accounts, groups and drains came at the same time. With those, `tidewater-serial` took 0.99 of the CPU of 26d6da29 and `tidewater` 1.01, in one run each side by side.

## Syncing on the node's own thread

The second thread costs two more wake-ups, and it competes for the interpreter. A node used it whenever any link had an armed grant, which on slow links is most of the time. Yet a herald meets a sync only as
often as the node is syncing. So a node now blocks if its syncs take under 2 ms each and a twentieth of its time in all. It still does not if a fast link has several grants, or one whose margin is under two syncs.

| Side by side, once each, with a bound of a fiftieth | Nodes' CPU an order | Stored orders a second | Hand-over p99 |
|---|---|---|---|
| `tidewater` at ten times its load, against the rule for slow links alone | 0.92 | 1.08 | 0.82 |
| `overload`, likewise | 0.98 | 1.00 | 0.87 |

Those runs had no exception for several grants. Without it, `overload` kept 0.1 to 0.2% fewer of its orders in each of three runs. That is within their noise, but such a link gains little by blocking.

## Needless repeats of heralds

An end acknowledges a herald with its release, and the station allowed 2 ms beyond the hold for that. At ten times the metro's load it so repeated 0.9 heralds for each order, and each repeat woke three processes.
It now allows for twice its ends' recent lateness. In virtual time, ends that are always 3 ms late then get almost no repeats. On real processes the gain is unmeasured, as every machine that we had was too noisy.

## What was not kept

| Option | Why not |
|---|---|
| Batches of 4 s | It would save about 5%. But a reader behind other orders then waited over 4.2 s, which a test forbids. In a run of 10 s, 98% of the key orders were on pace, against 99%. |
| Batches that grow while the order is ahead of its pace | It was not built. By calculation it saves 3% in a run of 30 s, and 16% in hours. A reader could no longer tell a slow link from a dead one, and a restart would lose more pairs. |
| Reading the rate meter half as often | It would save 3% of a station, but a link that goes dim would be noticed too late. |
| Keeping a calm network on fewer CPUs | It is untested. Commit 2993288e has a benchmark for it, whose only runs on 32 cores fell on a host that withheld most of its CPU time. |
| A longer wait before an acknowledgement is synced | We took half a sync an order for those. They were the timing of a disk that other programs had slowed. |

## A last look for work that need not happen

We timed each turn of 48 real nodes of `tidewater-serial`, on three busy cores, and sorted the turns by their input. An order took 15.8 turns and 7.4 ms. The shares are rough, as many turns have several inputs.

| The turn's input | Turns for each order | Share of the nodes' CPU |
|---|---|---|
| An order, with its admission and the lead's sync | 1.4 | 21% |
| The follower's sync of that order | 0.5 | 6% |
| A herald | 1.8 | 11% |
| A client's `ack`, `release` or `verdict` | 3.9 | 16% |
| A measured batch, its outcomes or its commit, with their syncs | 1.8 | 12% |
| Housekeeping, with the keep-alives before it | 0.4 | 4% |
| All else, which is mostly the peer's `Synced`, `Acked` and `Decided` | 6 | 30% |

`perf` puts 60% in the interpreter, 26% in the kernel, 4% each in our C and in msgspec, and 2% in the cipher. To halve the scenario's CPU by the Python alone would so leave it a sixth of its time.
A turn that only takes an `ack` costs 0.23 ms, which is mostly the price of waking with cold caches.

| Work that could go, at best | Share | Why it stays |
|---|---|---|
| Plans that are made again because a measured delay has wobbled | 2.8% | The stated chances rest on those delays. |
| Housekeeping of links whose only order is a healthy stream | 2.4% | It is also the net for missed steps. |
| The allocator's wait for its next block | 1.7% | [Prefetching it](shared-pages.md#winning-back-the-cpu) gained nothing. |
| Reports of the follower's timing | 0.7% | They ride with other messages. |

Each is below the 3% that we can measure, and we built only the third. **The target of 0.4 stays missed.**
