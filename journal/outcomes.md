# Who decides an order's outcome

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

## What we got wrong

- **Deadlines on the link's clock.** It outlives both nodes, which is why we chose it. But a station's
  machine that reboots starts that clock from its wall clock, and a wrong one failed every open order
  at once (33 of 5,000 seeds). Each running node now keeps deadlines on its own clock too, and the lead
  corrects the record. Both ends restarting before that correction remains a stated limit.
- **Trusting the policy with promise 4.** A half set aside for one order was passed back to another
  that already had a later one. The commit now enforces increasing IDs, whatever the policy says.
- **Committing to a dead follower.** With long-lived memories, a set completed during an outage and its
  order failed. Pairs that can wait now do so for a probe.
