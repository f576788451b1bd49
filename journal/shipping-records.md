# How the nodes feed and consult the record store

**Problem.** The [record store](record-store.md) is only as good as what the ends tell it. They must send every order without slowing it, say for which time the store has them all,
and never send what two current disks could lack. [protocol.md](../docs/protocol.md#what-the-record-stores-are-sent) and [recovery.md](../docs/recovery.md#witnesses) describe the result.

## What is sent

These options were settled by argument.

| Option | Verdict |
|---|---|
| Queue each order for each store as it is archived. | That puts work on the order's path, and the queue is lost in a kill or grows in an outage. |
| Have the store list its spans, and send the orders that lie outside them. | Late news of an order in a covered time is missed, and a wrong clock hides orders. |
| Read the archive from a cursor that the store keeps. | Chosen. The archive is already a durable queue, and an outage, a restore and an empty store are one case. |

A restored disk writes other entries at the same places, so a cursor also names the last few processes that wrote up to its place. Hold times, refusals and old usage became notes in the same stream, so they need no second mechanism.

## Where a span ends

A follower cannot know what its lead has just admitted, and a lead cannot know that it has not been replaced. So a span ends at a mark that has gone to the follower and back.
An end that has kept running also marks alone while its peer is silent. Without that, one dead node would leave its links `unverified`.
A replaced node cannot tell itself from such an end, and at first its recorder believed it, so a cut-off host called its links `complete`.

| Who could rule out a successor | Verdict |
|---|---|
| The end, or its station | Each sees the same bytes whether its peer has died or has a new partner. |
| The twin store | It can be cut off together with the end, and it often dies with the peer. |
| Whoever numbers the incarnations | Chosen. After a lone span has come, the recorder compares its network with etcd's, or without etcd with the first folder's, which `entlink usage` brings. |

An unproven span is dropped, as the next one repeats it. The price is that a link with a dead end is `unverified` while etcd is down too.

A loss first showed only as a hole between spans. Two clocks that went back over a loss, and were then corrected, covered that hole, and the link was `complete` without the orders.
So a span also names the last restart of both ends, and the instant before that stays in doubt whatever covers it. Shifting spans at each jump would miss a jump while the node is down.
The search then found that a span which lies wholly in the future counted as word from the ends, although it covers nothing.
No rule can find the right hours once two of three clocks agree on the wrong ones.

## Old counters

Backups of 0.5.0 can bring back an open order that later disks have counted and forgotten, and the store billed it again. So the conversion notes the version of each open order's row.
If the store has a later version, and no disk had the order open at that one, the row holds it. Putting that version into the record's own count would have outranked a true count that the peer had archived.

A day that one end cannot read was first sent as a loss. It is now only left out of what that end covers, so the peer's copy closes the gap.

## Taking the store's word

The store's copy has decisions that the present epoch has not stamped, and only a catch-up can take those in. So an end saves the copy and begins a new session, which needs no new rule for merging.
An order waits for every store, as the first to answer may be the one that was restored.

Look-ups, `resume` and `cancel` ask the stores in one place. A new order with a chosen ID does not, because it would then wait for the store throughout a node's first retention time: two empty disks look like a new link.
Fetching all names ahead only shortens that window. So a repeat after the loss of both disks makes a new order.

This replaced the station's memory of failures. In the prototype, 84 of 200 seeds of `histories` failed with neither, and none with the store. The price is that only the clients are witnesses while the recorders are down.

## Cost

These are the nodes' bytecodes for an order of a stored set at both ends, with their clients, on the virtual cluster. The recorder's own work is left out.

| Orders come every | No store | One store | Two twins |
|---|---|---|---|
| 50 ms | 39,900 | 40,900 | 41,900 |
| 2 s | 35,800 | 41,500 | 48,000 |

A lone order bears half of a mark and of a batch at each end, and one more datagram. No order takes another sync, but refusals take one every 2 s at most, to save their counts.

## What went wrong

- **One end's miss counted as a loss.** An end that had been away for over the retention time made the link `incomplete`, though its peer had sent everything. Now it only begins its span later.
- **A lone end sent orders whose admission was not yet safe.** Seed 31 of `hosts` billed one as `unconfirmed` that no client had heard of. A lone span now stops before such an order.
- **A look-up waited for a slow twin.** It now takes one store's answer, unless the node knows that it has lost orders.
- **Three failed reads in 6 ms skipped a file for good,** so a brief read error left a gap (seed 464 of `archives`). The spool now tries for 30 s.
- **The follower told its time in whole seconds,** which was too coarse for spans.

The seed search gives every case a sound store, and most cases a twin that is down, slow, restored or lost. About 10,000 seeds pass, and so do 2,200 with workers. `tests/virtual/test_search_of_records.py` plants the faults that it must catch.
It first missed an end that sends copies before both disks have them, as the harm needs a power cut within a sync. It now checks each copy as the store gets it.
