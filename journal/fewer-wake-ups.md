# Fewer wake-ups and syncs between the two ends

## The problem

At 8817f4e a set took 40 datagrams, 29 turns and 4 syncs. By reasoning, the promises need about 11, 14 and 2. This entry is about the
messages between the two nodes. Those were about 15 of the datagrams.

We expected the general review, `End.changed`, to be a fifth of a node's CPU. A profile of real nodes on `tidewater` said otherwise.

| Work | Share of a node's samples |
|---|---|
| Receiving and sending datagrams | 26% |
| Syncs, with their bookkeeping | 10% |
| Applying and logging facts | 4.8% |
| The general review, 12 times an order | 3.4% |

So messages and syncs came first.

## What each change gains

Each ran beside its control on `tidewater --scale 0.1` for 20 s, on three cores of a shared machine. The two figures are from two runs, in which the checkouts swapped places.

| Change | Nodes' CPU an order | Hand-over p50 |
|---|---|---|
| Facts ride with `Synced`, requests are not acknowledged, and flat steps | 0.95, 0.96 | 1.02, 1.03 |
| Flat steps alone | 0.98, 1.02 | 0.96, 1.02 |
| Resting verdicts, with patient applications | 0.89, 0.92 | 0.97, 0.96 |
| A lead that receives arms early | 0.97, 1.18; earlier 1.02, 1.05 | 0.97, 0.95; earlier 0.95, 0.96 |

Two runs of one checkout differed by 1% in CPU and 6% in hand-over. Now and then one run of a pair took 8 to 18% more CPU, for no reason that we found. So only the first and third rows
show a gain in CPU. A table for applying facts, and archiving without a sync of its own, were too small to measure apart.

| A set, in virtual time | Turns | Datagrams | Syncs |
|---|---|---|---|
| 8817f4e | 28.7 | 40.3 | 4 |
| Now, when a client waits for the outcome | 23.4 | 26.9 | 4 |
| Patient clients, with the link's next order within 1.9 s | 20.1 | 23.4 | 2 |
| Patient clients, on a quieter link of a node with nothing else to sync | 25.2 | 27.8 | 4 |

Those figures include the devices' set timer, and a channel that no longer acknowledges a long message at once.

## Facts ride with `Synced`

The lead used to send `Serve` at once, so that both disks worked together. The follower then woke twice, for `Serve` and for the lead's `Synced`. Now `Serve` leaves after
the lead's sync, and a verdict after its own node's. An answer takes one sync longer. So facts ride only while syncs take at most 2 ms, and an order must have 32 syncs' time left.

We feared for busy links, and tried sending at once whenever a link had just emptied. On 48 links of `overload` for 40 s, goodput was 0.9592 with no riding,
0.9592 with it, and 0.9596 with that exception. So there is no exception.

A follower's `Request` used to be acknowledged at once, which woke the follower for nothing. Its answer now acknowledges it, and the follower probes if that is late.
An answer that the lead puts off so costs a needless probe, which 15% of the orders did at eight times the metro's load.

**What failed.** Needless probes cost three wake-ups, so we let a word that holds up no pair be 25 ms late. tests/link/test_lost_messages.py holds the cost of any loss to
8 ms, and rightly failed. Only the wait for a request's answer, and the allowance for a sync, are longer than before.

## Resting verdicts

A verdict is told only once both disks have it, which cost [two more syncs](bugs/verdict-forgotten.md). It could share the next order's syncs, but the receiver would then hear late.

| Option | Why not |
|---|---|
| Every verdict waits up to 100 ms. | A node of the metro syncs a few times a second, so few would share, and the timer costs as much as the sync. |
| Every verdict waits up to 2 s. | A receiver that loops over its order, or a client of 0.3.0 that closes, would stall. |
| The verdict is not even sent until the next order. | It would save 0.8 wake-ups. But a lost machine would take the last 2 s of its applications' verdicts with it. |
| Only `recorded` waits. | It saves no sync, and about half a wake-up. |

So a client says in its `hello` that it is patient, and a verdict rests only if both clients are. The library is patient until its application first waits for an incoming stored order's
outcome, which a `for` loop over the order does. It is never patient with an `on_event`. The load generator waits for no incoming outcome, so it is patient, and `tidewater` gets this gain.
Applications whose receivers wait for each outcome do not.

On real `tidewater`, 22% of the orders reached the end of the rest, and an order took about 2.2 syncs. At eight times the load, 1% did, and an order took 2.06.

**A wrong guess** was that one timer, at the requester's end, is enough. Any datagram carries a waiting `Synced` along. So that end could learn that the verdict was safe and stop its timer, while
its own `Synced` still waited. The seed search found that as `receiver_not_told`. Each end now has a timer.

**A second wrong guess** was that a verdict may rest in memory. If the holder died without `close`, and both nodes were merely killed within 2 s, a verdict that had been passed on became `unconfirmed`.
Each end now writes it to the log in the turn that makes it, with no flush. That costs one `pwrite` at each end, and no sync or wake-up. A start makes it durable, and tells it once it has caught up.

| Hazard | What the log does |
|---|---|
| A sync that replaced the written frame with a longer one could be killed halfway. | Frames never change. A sync writes the unsynced ones again, which also mends pages that failed, and adds its own. |
| The thread of a sync may not have written its frame yet, which would leave a gap. | The write starts at the last synced byte. |
| A sync that grows the file can put its zeros over the new frame. | The frame is written again when that sync ends. A kill during that one sync, once in 64 KiB, can still lose this end's copy. |
| A power cut can keep a later frame and tear an earlier one, which looks like corruption. | Such later frames have their own mark, and are no evidence of damage. |
| The write fails, a torn tail is not yet zeroed, or a failed checkpoint may hide the log. | The node hurries its sync instead. |

A power cut of both machines within the 2 s still loses the verdict of a dead holder. A test asks about the order in every way just before that cut: no node had told the outcome of such an order, or said `recorded`. So its holder was lost before it had passed its verdict on. The tests are tests/link/test_resting_verdicts.py and tests/storage/test_unflushed.py.

## Arming early

Half of the metro's orders find their pairs ready, so their hand-over runs from the acknowledgement. That took 1.17 ms for the follower's orders, and 0.86 ms for the lead's, since the lead armed only on the follower's `Synced`.

The station binds on both arms, and the follower's arm shows that both disks have the grant. So the lead may arm after its own sync. It does so only as the receiver's end. As the requester's end it
could still refuse the order for want of the follower's word, after the receiver had got pairs.

## Flat steps

An order that meets nothing unusual is *ordinary*, and each of its steps calls only the parts that it concerns. Any other fact, and any call of `End.changed`, ends that for good. So a
new rare case needs no thought about the flat steps, and recovery keeps the general review. Both paths call the same functions to announce, conclude and archive.

We did not replace the general review. A handler for each message in each stage would have to spell out every rare case, for no gain that we can measure.

## The distance that is left

These are the nodes' wake-ups for an order on real `tidewater`, refusals included, before early arming. The floor for a set is 9.5.

| Cause | Wake-ups |
|---|---|
| `ack`, `release` and `verdict` lines | 3.5 |
| Heralds, of which pairs one by one take several | 2.5 |
| `Synced` | 1.2 |
| `order` | 1.0 |
| `Serve`; the receiver's `Acked`; `Decided` | 0.9 each |
| The end of a rest | 0.7 |
| `Request` | 0.5 |
| Housekeeping, test pairs, timing, threads, measured orders and the rest | 2.6 |
| In all | 14.7 |

Records, their log and their replication are about 15% of a node's CPU, and no function among them has 1%.
