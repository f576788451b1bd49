# A client's lanes of tickets

**The problem.** [Tickets](tickets.md) need a client to number its orders by lanes, to restore them after a double crash, and to clear the tickets that it did not use. Each rule must also be written down for JSON clients, so it has to be short.

| Question | Chosen | What lost, and why |
|---|---|---|
| What does `retire` say? | Only the lane. The client sends it once every order of the lane is over and every verdict is recorded. | The model's client lists its unrecorded tickets, and can retire at once. That list needs a bound, and a second `retire` for what is left. An order lasts at most 1 s, and its verdict waits for the same two disks, so waiting costs little. |
| Which verdicts carry their terms? | Those of tickets that were submitted before the present connection, and those that are left for a later client. | With terms in all, each ordinary order would pay for them. A flag that the order's `resume` sets comes too late: an order can wait in a new connection's backlog until after its deadline. |
| How does a restored order hear of its lost pairs? | It is resumed once more, when its verdict is recorded. | Sending the verdict before the first `resume` does not help an order that is still open. |
| Who gets the notice of a book? | Only a client whose `accept` has `doubts`. | A receiver cannot choose whether its senders use tickets, and the protocol never told clients to ignore unknown events. |
| How long can an ID be? | One with a `~` can have 160 characters, as it can hold a client's name and a node's. | Own IDs keep their documented 64. |
| Which orders take a number? | Those that are valid and are sent. | A flood of held-back orders would use up books at no cost to its client. |

The legs of groups and qlink's requests have their group or purpose in their IDs, so they wait for the disks. NetQASM's orders use tickets. `entlink order` uses none, as a lane's first order gains nothing by its book.
A forked child has a client ID of its own, and so lanes of its own.

A client that has had to forget an unrecorded verdict never retires that lane. The ticket would otherwise pass for unused.

## The checks

The audit and the independent check read the notice as a report of its own tickets' pairs, and of no others. Each has forged notices that it must catch: with no double crash, shown twice, and sent to another application.
The plan was to let a notice excuse `receiver_not_told` too. That was needless, as a receiver that has seen an order resumes it and is told.

The independent check must have an order's name on record before the order leaves. Its Python applications write it between the library's making of the ID and its write to the socket.
A record that must outlast a power cut cannot be synced there, so those runs keep their own IDs.
