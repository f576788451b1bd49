# What a node says of an order that is overdue

**Problem.** A look-up said `running` whenever both disks lacked a verdict. That was so for as long as a peer was down or a holder
was paused, for an hour after a node was removed, and until the deadline for an order that had been cancelled after two restarts.
Each case had been written off because neither `failed` nor `fulfilled` is true in every run that the node cannot tell apart. But
`running` is not true in them either.

| Option | Result |
|---|---|
| `unconfirmed` at the deadline | The promises allow it only for a lost holder, and a receiver has one outcome. A paused holder's receiver would never hear `fulfilled`. Chosen only where the holder's node has left the network. |
| A new state, `overdue` | It is the clearest word, but clients of 0.3.0 cannot decode it. |
| `running`, with a new flag | No program breaks, and none that exists is told the truth. |
| `catching_up`, which already meant "ask again later" | Chosen, for look-ups and lists of open orders. The answer keeps the order's details. |

A node says it 5 s after the deadline, or after its guess at the deadline, or after the order stopped with an unknown outcome. An order
that no fault holds up has its verdict by then: the wait for a holder that hung up is 3 s, and housekeeping runs every 2 s.
Answers to `resume` still say `running`, as that tells a holder to repeat its verdict.

**A first version** said `catching_up` as soon as an order stopped with an unknown outcome. The station's count settles most of those at the
next housekeeping, so a program that polls for a state other than `running` would have met it after many plain double restarts.

**A node that has left.** Its receiver must have an outcome if it never returns, and must not hear `unconfirmed` if it returns with
its holder. No wait is right for both. The wait was the retention time, and is now the deadline, but at least 15 s, which covers a
removal that is undone at once. The verdict of a holder that returns later still replaces `unconfirmed` in look-ups.

The retention time stayed as a second bound, so a short one gave `unconfirmed` before the deadline, and the audit was loosened for that. Both are undone, at no cost: the order was kept until its deadline anyway.
A node that returned after its neighbour had forgotten the order also dropped it, and told the holder `recorded` of a verdict that went nowhere.

| Option | Result |
|---|---|
| The neighbour keeps such orders for good. | A removed link would never go. |
| The returning node brings the order back. | The receiver would get a second outcome, and one stamp marks all that has been forgotten. |
| The store takes a holder's word. | It lacks the requester's record, by which a false `fulfilled` is known. |
| The requester's end keeps the record among those that it owes its clients, and sends it to the stores with the verdict. | Chosen. That table is bounded already. It also serves a far holder that is cut off for longer than the retention time. |

**`history_lost`.** A node gave that reason whenever a new client came too late for an order that both ends had restarted under.
The disks only might have been old. It now gives no reason unless both were restored. The audit had excused any early `unconfirmed`
with that reason. It now wants two lost disks for the reason, at either end.

The client had the same fault. A holder that was cut off for the retention time ignored its node's `forgotten`, and said
`failed: history_lost`. It now repeats that reason, with `unconfirmed` if another client could have taken the order over.

**Cost.** `resume` by name in a client of 0.3.0 takes `catching_up` for a link that is starting, and raises `NodeBusy` until the order has a
verdict. A cursor still works.

**Tests.** tests/virtual/test_overdue_orders.py. The audit's `left_running` checks every look-up of the seed search, whose draw
`overdue` asks about an order throughout a fault that outlasts its deadline.
