# Milestones: one decision on whether both disks are old

## The problem

After both ends restart, their disks may be old. Each feature found that out by itself. Open orders asked the record stores, look-ups asked them again, and windows came with the first question. All three took silence, or an emptied store, for "no news".
Release 0.5.0 also had the station remember each failure. 0.6.0 deleted that, so with the recorders down a cancelled order was fulfilled, on real processes and in 4 of 4 virtual lives.

## The decision

The lead follows news with a *milestone*: a fact with a topic, the history's lineage and a time. Once it is safe, the station and the stores get it. A witness with a milestone that the disks lack proves that both are old, and a power cut can never produce one.
The disks and each witness keep the last milestone of each topic and lineage, merged by maximum. [recovery.md](../docs/recovery.md#witnesses) has the rules.

| Option | Why it lost |
|---|---|
| The station's table of failures, as in 0.5.0 | It covers no void, take-over or window, and needed merged ranges to stay bounded. |
| The lead's stamps as the position | Verdicts, losses and windows have no stamp, and a disk keeps none once the order has expired. |
| A counter at each end, with no new fact | One current disk is enough, so the two counters must be compared as a pair, and the station hears them at different times. |
| One number for the whole link | Any short order would then end every window, whenever a store is late. Three topics cost one more field. |
| Counting lineages from one another | After two old disks, two branches reuse the same numbers. |

## Wrong guesses

- **A store must have the station's last milestone.** A sound store lags, and then never gets it. Look-ups said `catching_up` for the whole retention time, which the seed search found at once. The lead now tells the station 3 s later that stores have had time, and only that is demanded of them.
- **A lost open order needs only an answer from its row.** Its living holder was then never asked, and look-ups said `unconfirmed` in vain. The row now comes back as a backup's copy would, so the usual code ends it, asks the holder and tells the receiver.
- **Such rows can be chosen by time.** A clock that went back hid them. Their series and ordinals need no clock.

## What cannot be mended

**No witness.** Run A: the disks are copied, an order is cancelled, its clients exit, the recorders stop, the station restarts, and both nodes get the copies. Run B: at the moment of the copy everything loses power, and the recorders stay down. Every running process and every disk that it can read is the same in both. The contract demands that the order carry on in B after at most 5 s, so it does in A.

**A repeated ID while no store answers.** Both disks are emptied, and the recorders are down. In run A the ID `x` was fulfilled before, and in run B the ID `y` was. The station knows that orders are lost, but has no names, and a station that restarts has nothing. An order for `x` now comes, and the nodes cannot tell A from B. No order may wait for a store, so B's must be admitted, and so is A's.
Each of the two orders has its own pairs and one row, and is billed once. Billing only one would give away pairs that were delivered, and would bill a different amount for A and B, although both made two orders.
That proof was [too wide](bugs/repeated-id-is-billed-twice-while-no-store-answers.md): a link that knows of the loss can refuse both orders, and now does. It holds only if the station has restarted too.

## Cost

A link that admits orders has one more small fact and two messages to the station every 4 s, which [share other syncs](routine-work.md). A measured or standing order has one more fact for each verdict, loss or take-over, unless it is plainly fulfilled within a deadline of 1 s. Only news other than a plain fulfilment waits for a sync of its own, and no client waits for that.
If the station shows lost news and no store answers in time, every open measured or standing order of the link ends, and not only the one that had the news.
