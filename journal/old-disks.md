# Two old disks, and a failure that only some had heard

## The problem

Seed 8015720: a receiver heard that its order was cancelled, the holder did not, and both ends then
came back with disks from before. The order ran again and was fulfilled. The first mend had the
receiver repeat a `cancel`, which raced with the order.

The search met this once in 85,000 seeds, so it first learnt to aim: a party is cut off, the order
ends, others look it up, and both nodes forget. With the `cancel` in place, 22 of the first 2,026
such seeds failed, 17 of them with an order that was both `failed` and `fulfilled`.

## Options

These were settled by argument, and then checked by that search.

| Option | What it leaves |
|---|---|
| The receiver's client never acknowledges such an order again | An old disk can already have its last acknowledgement, so the order completes without it. It does nothing for a look-up, a new client or a client of 0.1.0. |
| Fail every open order when both ends restart | No measured order survives a power cut. |
| Report no failure without the holder's verdict | A cancelled key order whose holder is dead stays `running` for days. |
| The same, but say `unconfirmed` for a lost holder | A cancelled order must fail as `cancelled`. A holder that heard, and is replaced before it saved that, still revives it. |
| **Wait for the holder until it is lost; beyond that, the receiver recalls the failure and must return before the order can be sealed** | Only the case in `docs/guarantees.md`, where all who knew are gone. |

Others now hear of a failure one exchange with the holder later. The cost is greater when the holder
is away: 3 s, or 60 s if its connection stays open, but never past the deadline. Orders that are
fulfilled send and sync nothing more.

The receiver recalls a failure as a `verdict`, which acts only on a doubted order. A `cancel` that is
repeated for days could hit a later order with the same ID.

## The rest of the kind

| Fault | Found by | Cure |
|---|---|---|
| A holder that had taken the order over was told `unconfirmed`, and the order stood still | seeds 260, 13005818 | The record lists earlier holders, so a holder that it never knew shows that the disks are old. |
| An unanswered order was repeated after two wipes, and refused or fulfilled. Its receiver had pairs, or a failure, of its first life. | seed 13000564 | Such a repeat fails. |
| The disks had lost an order's acceptance, and it was refused although its receiver had pairs | seed 13059403 | A doubted order fails, and is never refused. |
| A receiver's new client got a second set of stored pairs, in place of one that the disks had lost | seed 13124704 | A doubted stored order goes on only with a client that resumes it. |
| A verdict in an archive from before the loss never reached the other end | seed 13013254 | An end that has filed an order always says so to one that has it open. |
| A new holder failed an order that its predecessor had fulfilled | reading | With every pair saved, it cannot take a doubted order over. |
| A refusal after admission was `failed` in look-ups, though its client might miss it and try again | reading | It is `unknown`, like other refusals. |
| After two wipes, one end got an older disk back, and its orders were not doubted | reading | A disk names its last cold epoch. |
| Disks that were lost twice brought back pairs that nobody had read. One end had others in their place, and the order was `fulfilled`. | reading | `resume` names the last pair seen. It does so only for a doubted order, so older nodes never get the field. |
| A failure that had reached only the lead's disk was trusted after a cold start | reading | Only a verdict is. |

`tests/virtual/test_old_disks.py` has scripts for them.

Reading the other limits against the five promises found one more. The lead counted its follower's outage
towards the retention time, so a receiver that had paused for 3 s never reported pairs that the
requester had. That time no longer counts.

## Tests that changed

- A hub's test cancels an order and hangs up with no verdict. It now looks the order up after 3.1 s,
  not 0.1 s, and asserts the same reason.
- A test of a refusal after admission became two. Its order is doubted, and so now fails where it was
  refused; the look-up is the same. A second has a true refusal, and reads it from `refusal`.
- A client's test expects a `verdict` where it expected the `cancel`.

## The wider search

The search then learnt blackouts, flapping, planned changes, bursts and extreme terms. Its first 4,000
seeds had 18 failures. The eight that were cut down all had a link that was recalibrated while a
client waited on it, and none failed once that was mended (`tests/virtual/test_recalibration.py`).
73,000 more ran, at commits from 1de2df6 to ce961c6.

| Seed | Cause |
|---|---|
| 13059403, 13124704 | above, and mended |
| 13163184 | The [check was wrong](seed-search.md#a-check-that-a-new-draw-made-wrong). A burst of 35 key orders booked 27 s of the 30 s that others were meant to have to spare, and an outage took the rest. The orders that failed included two of 13 and 24 pairs, so a link that is behind does not favour those that it could still finish. |
| 13181195 | Mended with [seed 12011384](first-chances.md#a-burst-to-a-slow-application). In a burst of single pairs, with syncs of 1 to 8 ms and a slow application, 3 of 6 orders missed their hand-over where their chances predicted 0.018. |
| 14114699 | `void_not_told`, once in 100,000 later seeds, and no fault of the disks. A client resumed a failed order only if its last `ack` was under 30 s before it *noticed* a broken connection, and this one was paused for 66 s. A late receiver, or 256 later orders, hid a void too. It now resumes for the retention time, which `welcome` gives, and keeps such orders apart (`tests/virtual/test_late_voids.py`). Resuming for ever could acknowledge the pairs of a later order with the same ID. |
| 19212190 | The same kind again. A cut of 67 s outlasted the retention time, which the nodes count only from when they close the order, and the client from its last `ack`. A look-up for old orders would have found this void, but not a pair that was still to be reported lost. So the node now says while a failed order is open (`more` in `void`), for two more lines a failed order. |
| 24206037 | `void_not_told`, from another cause. A `cancel` that came in the same turn as a recalibration joined requests that were waiting for the old link, and so did every later `ack` of that order. They are now dropped with the link (`tests/virtual/test_recalibration.py`). |

At this point a measured order still failed after 128 separate lost runs; [outcomes.md](outcomes.md) has the cure.

## An order on one disk only

Seed 17023977: an order reached the lead's disk alone, which was then lost. Its client was told
`node_unreachable`, and the link went on. That disk later came back while the follower restarted too. The
order was merged, doubted, and in the end `unconfirmed`.

| Option | What it leaves |
|---|---|
| In a merge of two restarted ends, drop all orders of the end that is behind | It erases measurement outcomes after a plain double crash. |
| Ask the holder again | A client that has passed on its verdict may exit. Kept, for when both disks are lost. |
| Forget an unknown order that was admitted before this end's last epoch | An epoch that reached one disk only can then erase an order that was acknowledged afterwards. |
| **Forget the unknown orders of a restarted end whose epoch is earlier, in a history that this end descends from** | A disk from over 32 cold epochs ago, and nodes of earlier releases. Those merge as before. |

The rule needs three things, and each has a test that fails without it.

- An epoch opens only when both disks have all that came before it. So `Merged` waits for a sync, and new
  hardware waits for the peer's. Otherwise the order's only copy can show as late an epoch as the link.
- Epochs' numbers repeat once both disks are lost, so a disk lists its ancestry. A restarted end no longer takes the
  lineage of another restarted one, which could put it behind a history that had been abandoned.
- A running end takes a higher number from its peer's `Summary` at once, before that disk can take its lineage.

The extra sync mostly falls within the 200 ms for which a starting node leaves its memory alone. These are medians
of 20 virtual runs, in ms until both ends serve, at 0308052 and with the rule.

| A sync takes | The lead restarts | The follower | Both | Only the session |
|---|---|---|---|---|
| 0.5 ms | 201.5, 201.6 | 201.7, 201.7 | 201.7, 201.6 | 2.9, 3.4 |
| 8 ms | 216.5, 216.5 | 216.8, 216.8 | 216.6, 216.6 | 17.8, 25.8 |
| 40 ms | 393, 401 | 361, 401 | 373, 401 | 102, 142 |

## `unconfirmed` before the deadline

The [independent check](independent-check.md#the-third-release-check-at-61d849f) saw it for a doubted order that the lead had
failed early. The nodes cannot call such an order `failed`, since old disks may have lost its fulfilment, and said
`unconfirmed` once its holder seemed lost. They now wait for the deadline too, and the audit checks that.

A cancelled key order could then stay `running` for days. So a holder that resumes it and lacks pairs ends the doubt, and the
wait is left only where no holder has been back since both ends restarted. Taking the *receiver's* word as well was written and
dropped. A new receiving client with no cursor is told that its predecessor's pairs are lost, so it lacks pairs of a fulfilled order.

## The turmoil

The mixed draw met 17023977 once in 200,000 seeds, so `--draw turmoil` restarts one link's ends again and again, with disks
from any time. With the first mends in place, about 1 of its seeds in 2,000 still failed.

| Seed | Fault | Cure |
|---|---|---|
| 20234288 | Orders from before and after the loss of both disks had the same stamp, which names a measured stream. Both got its pairs. | An epoch's count has a random start. |
| 20209692 | A commit and a failure from two pasts had the same stamp. Each end kept its own, and one never closed the order. | The same. A tie-break in the merge came first, and cured only this seed. |
| 20211683 | A follower that had just started on a slow disk knew the link's clock badly, and recorded a deadline 30 ms early. `unconfirmed` came 4 ms before the true one. | It waits a second more. A restarted node cannot know that error, so this is an allowance and no bound. |
| 20206423 | A false alarm. A new holder was told that its order had failed, and the audit took the time until the deadline for a standstill. | That answer ends the order for the audit. |
| 20223666 | A false alarm. A receiver was paused for far longer than the retention time, which the draw is meant to rule out. It overlooked faults that start at time 0. | It counts them. |
| 20205372 | Both disks lost a refusal, and the order became `unconfirmed`. | None: a client keeps no refused orders. It is a stated limit, and `holder_not_heard` passes over them. |

After these mends the turmoil ran 60,000 seeds from 20,200,000, and only 20223666 failed. The mixed draw had no failure in 40,000
from there. At 63499fd, 40,000 fresh seeds of each draw had none (from 20,260,000 and 20,240,000).

A node of 0308052 also ran against a new one on the virtual cluster, as lead, as follower, and changing release at every restart, for
600 seeds of each draw. They always caught up. Of those 3,600 runs, 87 had one of the two faults that the older node still has: an early
`unconfirmed`, or a holder that is not asked again.

Three tests changed.

- An abandoned order that is cancelled after both ends restart was `unconfirmed`. Its holder had been back, so it is now `failed`.
- The test of orphaned halves needed a set of 12 within 0.45 s, and passed with 17 of 30 seeds at 0308052. It now keeps the node
  down for 1 s, asks for all 12 halves rather than 4, and passes with all 30 before and after.
- Two books that have caught up are compared after the cold epoch that follows, as their lineages differ until then.
