# Who decides an order's outcome

*The rule still holds, but stored pairs now have [grants](grant-or-direct.md) in place of commits. Commit c0a837b has the code described here.*

## The problem

An order must have one outcome, by a deadline on the requester's clock, while either node loses power
and one of them may also lose its disk. The starting design let the requester's node say `failed` until
the receiver's node had synced the final acknowledgement.

That has a hole. The receiver's node syncs the acknowledgement and passes it on. The requester's node
says `complete` without a sync of its own, and the client says `fulfilled`. Then the requester's node
loses power and the receiver's comes back empty: both faults are in the fault model. No disk has the
acknowledgement, so the nodes fail the order at its deadline, and a look-up contradicts the client.

## Options

These were settled by argument, before any code, and then checked by the seed search.

| Option | Syncs for a sensing order | Verdict |
|---|---|---|
| Sync the acknowledgement at the receiver only | 5 | the hole above |
| Sync it at both ends before `complete` | 6, two of them between hand-over and outcome | safe, and slowest |
| The receiver's node arbitrates between `complete` and `failed` | 5 | the same hole, mirrored |
| **The last commit seals the order** | 4 | chosen |

The last commit is on both disks before anyone has its pairs. From then on no node fails the order on
its own authority, so the acknowledgement needs no sync at all. A measured order can still need
make-up pairs after its last commit, so it is sealed by a fact of its own, once both applications have
saved everything.

The price: if a sealed order's client dies before its verdict, the outcome is `unconfirmed` even when
the receiver plainly never got the pairs. The promises allow that.

## Two old disks

A node that restarts cannot tell a current disk from an old one. If both ends restart together, an order
that was fulfilled may come back as running, and failing it at its deadline would be false. Such orders
are marked *doubted*, and only their holder's verdict is reported. Our first version then reported
`unconfirmed` for orders that had been refused, since a refused client gives no verdict: 17 of the first
5,000 seeds showed that, or a false alarm beside it. A client now gives a verdict after `link_down`, the
one refusal that can cross an admission.

## Merging records

We first meant to merge by union, with commits and outcomes that only accumulate. A disk that is wiped
and later rolled back to before the wipe breaks that: it brings back a commit that never reached the
other end, at a position that has since been used again. So the lead stamps its decisions, only in
epochs that are on both disks, and the higher stamp wins, as with terms in Raft.

## Any number of lost runs

A record listed every run that an application had lost, and so did each `ack` and `void`. A request has
64 KiB, so the lead failed an order at 128 runs, although its deadline allowed more.

| Option | Verdict |
|---|---|
| A larger bound | Still a bound, and every `ack` grows with it. |
| Forget a run once both applications have acknowledged past it | A void comes after its pairs have been saved, so an application that is killed then never hears of it. |
| Forget it once its void is saved too, from the first run on | Short lists, but look-ups and clients with no cursor lose voids that they were promised. |
| The same from 128 runs on, and fail if that comes too late (92be93f) | Changes no order that used to survive. But it still failed one whose other application was 128 runs behind. |
| Then pause the order, or hold back the `ack`, until there is room | Can deadlock: a void is saved only with a later block, and a settlement is known safe only by a later commit. |
| **Then extend the last run with good pairs** (e23165e) | Chosen, and [later replaced](bugs/full-list-costs-good-pairs.md). They are made up, so blocks and commits keep coming. It wastes pairs only while 150 runs are unsettled. |

Only the two with commits were built. `order.void` still has every void unless the application takes
them with `forget`, since programs rely on that.

| Check | Result |
|---|---|
| Virtual, real bounds, 1,200 wipes (seed 21200000), and with 1,200 other restarts between them (21200001) | 1,200 and 1,300 runs. Fulfilled with the same pairs, and a clean audit. Lists stayed within 128 runs, and the record within 28 kB. |
| Real processes, 135 wipes of either end | Fulfilled with the same pairs, also with a node and a client of 0308052. |
| The same with a node or a client of a92ab27 | `handover_missed` at the 128th, with the same pairs kept. |

Wrong guesses on the way:

- A flag for "this client can settle", set by its first `ack`. A client whose only acknowledgement so far
  was a `resume` looked old, in 1 of 1,500 seeds with shrunken bounds. It is now a position.
- That a settlement needs no sync of its own. A new client with no cursor hears of it in `status`, and a
  power cut of both nodes within 2 s then failed the order as `history_lost`.
- That this left only 1 ms in which one lost disk could do the same. A node can settle long after its peer was killed, on
  acknowledgements that the peer had not synced. Such a client now waits until both disks have the settlement.

## What we got wrong

- **Deadlines on the link's clock.** It outlives both nodes, which is why we chose it. But a station's
  machine that reboots starts that clock from its wall clock, and a wrong one failed every open order
  at once (33 of 5,000 seeds). Each running node now keeps deadlines on its own clock too, and the lead
  corrects the record. Both ends restarting before that correction remains a stated limit.
- **Trusting the policy with promise 4.** A half set aside for one order was passed back to another
  that already had a later one. The commit now enforces increasing IDs, whatever the policy says.
- **Committing to a dead follower.** With long-lived memories, a set completed during an outage and its
  order failed. Pairs that can wait now do so for a probe.
