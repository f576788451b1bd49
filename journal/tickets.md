# Ticket books: the rules, and their model

**The problem.** An order waits for two disks before it is acknowledged. So slow syncs double its wait, and one stalled disk stops its links. A *ticket book* moves that sync ahead of the order.
This page has the rules, [the model](tickets_model.py) that checks them, what changed as the books were built, and what the lab tests.

## What they gain

These figures are from an unsafe prototype on 0.5.0, which acknowledged from memory and wrote no books. Three links of 2,000 pairs a second each got 30 sets of 2 a second, with 1% loss.
Stalls were 200 ms at one end, every 2 s. Each cell has the share fulfilled, and the wait's p50 and p99 in ms.

| Sync, delay (ms) | Real, 0.5.0 | Real, tickets | Virtual, 0.5.0 | Virtual, one disk | Virtual, tickets |
|---|---|---|---|---|---|
| 0, 0 | 100%, 6, 13 | 100%, 5, 11 | 100%, 8, 11 | 100%, 7, 10 | 100%, 6, 9 |
| 3, 0.5 | 100%, 12, 17 | 100%, 8, 12 | 100%, 14, 19 | 100%, 12, 17 | 100%, 8, 11 |
| 8, 2.5 | 100%, 31, 40 | 100%, 19, 24 | 99.6%, 33, 42 | 100%, 29, 37 | 100%, 19, 23 |
| 3, 0.5, stalls | 89%, 12, 32 | 100%, 8, 16 | 79%, 14, 34 | 100%, 13, 17 | 100%, 8, 12 |
| 8, 0.5, within 30 ms and not 60 | | | 2% | 2% | 100%, 8, 11 |

An order's CPU fell only to 0.90, 0.95 and 0.96 in three runs, although its syncs fell from 4 to 2. Arming as the lead admits saves the lead's own orders one more trip.
The prototype also showed that the policy's `opening_ns` has no spread, which the syncs had hidden: 14 of 89 admitted orders failed at a deadline of 10 ms.

| Other design | Why it lost |
|---|---|
| Acknowledge from two memories and one disk. | A sync stays on the path. If that disk is lost and the other end crashes, one ID makes two orders. |
| The book holds the acceptance, and the station binds on the lead's arm. | It saves a trip, but one crash leaves a pair that the other end cannot report. |
| Tickets for measured orders. | Their labels come from the station, they must outlast restarts, and three of their four syncs would stay. |

## The rules

The model's rows carry these numbers.

1. **A ticket's ID is `<client>~<peer>~<lane>.<number>`,** such as `3fa91c0b77d2e410~b~2.17`. The peer is the receiver's node, and the lane and number are decimal, from 1. A client begins a *lane* for each peer and receiver,
   and begins new ones with every connection. It numbers the lane's stored orders of at most 1 s, and gives all other orders `<client>~<number>`. A node places such an ID only for that client, and only on the link to that peer. It refuses any other as `id_in_use`.
2. **A book comes first.** It names a lane, its receiver, its client's lifeline, and 512 numbers, and sets aside 256 pair IDs for each number, from which their labels follow. The lead uses it once both disks have it, only in its own epoch, and never after closing it.
   A ticket covers one order of one grant for that receiver. Any other order under its ID waits for both disks, as today.
3. **Two memories acknowledge.** Each end arms once its own memory has the order, and the station needs both arms.
4. **The lead's herald counts as the follower's word.** The follower either declines or arms, and never both. Once the lead has armed, only the follower's word can refuse the order. In silence it gets no answer, and fails.
5. **Outcomes still need two disks.** The order is synced with its verdict. Look-ups, the receiver's outcome and `recorded` wait for that.
6. **Each end closes the epoch's books as it leaves the session.** That is one number in its log, the epoch *closed through*, so it covers books that this end has not heard of. A process logs it only for an epoch that it has served, and takes no order of that epoch afterwards.
   A new epoch closes all earlier ones, and the lead can close a single book at any time. A closing follows the books' orders, in the log and in a catch-up.
7. **Planned work closes first.** A stop, restart or upgrade leaves each session, logs the closing and syncs, even if the peer is down. For a move, the drain has the lead close its books and open no more, and the move waits until both disks have that.
8. **A book that is still open after the merge is in doubt,** and the lead logs that before the epoch. A ticket of it that has no record is never admitted or given an outcome. It is `unconfirmed`, with the reason `in_doubt`. A record always overrules the doubt.
9. **A holder restores its order with its verdict,** and repeats that until it is `recorded`. The node takes it only for a ticket in doubt that has no record and is not cleared.
10. **A client retires each old lane.** It does so once all the lane's verdicts are recorded, and names its last used ticket. That clears all tickets without a record, which are then `unknown` but still never admitted. Only the lane's client can do so, and it repeats that until both disks have it.
11. **The receiver gets one notice of the book,** that its remaining pairs are lost and in doubt. The node repeats it until the receiver has acknowledged it, whatever was restored or cleared meanwhile, and the library drops repeats.
    No restored order is offered. A receiver resumes a ticket that it has seen, and gets its verdict, or `unconfirmed` once the holder has been waited for as usual.
12. **An end ships only what both disks have,** and its marks stop before the first order that they lack. The time from the last span to the new epoch is a gap, which no client's word closes. The store counts a restored order and the one that it replaces as one request.
13. **Each end notes its highest used ticket in shared memory,** before it arms, acknowledges or answers. It makes the note as it takes the book. At a catch-up, the tickets above either end's note are unused, and a missing note says nothing. A reboot must erase the notes, so they cannot be in a file on a disk.

Rule 13 is not needed for safety. But with books for rare clients, nearly every link has one open. Without the notes, killing both ends of an idle link would turn its usage from `presumed` into `incomplete`.

### What is logged and sent

"Synced" means that something waits for both disks. All else rides on the next sync.

| Step | Logged | Sent |
|---|---|---|
| A lane's first order, or one past the middle of its book | The lead logs the next book, synced. The follower logs it too. | The book goes to the follower. The first order itself waits for both disks. |
| The lead admits on a ticket. | The order, with its book's number and the ticket's block as its grant. The note is raised. | The order goes to the follower at once, and the arm to the station. |
| The follower takes it. | The same. | Its arm, its word to the lead, and `acknowledged` or `incoming` to its client. |
| The lead has that word or a herald. | | `acknowledged` or `incoming`, and then any pairs. |
| The holder's verdict | As today, synced. That makes the order safe too. | Then `ended` and `recorded`. |
| The lane is retired, its client leaves, or the book is used up or old. | The lead logs the book's closing, synced. | The closing goes to the follower. |
| A session ends, or the node stops. | Closed through this epoch. A stop syncs that on its own disk. | The follower sends it in the next catch-up. The lead acts on it only once its disk has all the orders. |
| The merge leaves a book open. | The doubt, with the lower of the two notes. It is synced with the epoch. | The follower's books end at its notes. The receiver gets the notice. |
| A verdict on a ticket in doubt | A decided record, marked `both_ends_restarted`, synced. It has the client's terms, and the ticket's pairs in doubt. | `recorded`. A verdict on a ticket must therefore carry its terms. |
| A client retires a lane in doubt. | The cleared numbers, synced. | Then the answer. |

### Choices made in building the books

These are argued and searched, and are not in the model. The code is in `link/tickets/`.

| Question | What we chose | What lost, and why |
|---|---|---|
| How large is a book? | 512 tickets, renewed at half. | With 256, half a book lasts 256 ms at 500 orders a second, and stalls are 300 ms. To renew at a quarter leaves 192, which is only 2.5 standard deviations above what a stall uses. |
| How does a book end before its orders expire? | It is closed at half the retention time, used or not. A lane then loses one ticket in 30 minutes, and an idle book costs one comparison every 2 s for its whole link. | An overlapping successor would give one ticket two blocks of pair IDs. To raise a book's first number needs another kind of fact. |
| What identifies a restored order? | A new `opened`, and the request's `submitted`. Merges and the store already know a request that old disks have admitted twice by that. Clients may name it by any `opened`. | A key made of book and number would touch every comparison of `opened`, and the store's key has the hour as well. An `opened` that the book fixes would break the order of stamps. |
| What is restored? | A sealed or failed record and then its verdict, as two ordinary facts. So `recorded`, voids and lost pairs need no new code. | To restore the open grant, and let the rules for old disks end it, fails: the station counts pairs by `opened`, and its count of 0 would prove a failure. |
| When is a restored order dated? | When it is restored. Like any new order, that is after every mark. | The end of the gap needs a stored time, and protects nothing more. |
| Where are the notes? | In anonymous memory that the supervisor maps before it forks. A note is one word: 44 bits that name the book and the end, its highest ticket, and its latest. A disk that has the latest lacks none. Its place follows from the name. So nothing is allocated, locked or cleaned up, and a hub's workers can change. | Files in `/dev/shm` would also outlast the supervisor, but every killed network would leave one. With the highest ticket alone, one refusal long ago put an idle lane in doubt. A note for each link would put every idle lane of a busy link in doubt. |
| Whose book is it? | That of one application ID at the receiver's end. A follower names it in one more fact for a lane's first book, which is unused until then. | If only the follower's disk had the ID, the loss of that disk would leave the choice between a leak and no notice. To open the book with the order's acceptance would give none after a refusal for delay. |
| Who judges? | The lead alone, just before its first epoch of a session. It publishes all doubts again each time, so the follower needs no merge. | To merge books at both ends needs tombstones for the closed ones. |
| Must a catch-up keep an old disk's order whose ticket is in doubt? | No, although we had thought so. To forget it is the same as if that disk had stayed lost, and the doubt stands. | |

A look-up of a ticket in doubt says `catching_up` until its holder has been waited for. Only the requester's node can test the lifeline, so that end says when, in the doubt itself.
A doubt sets `lost_ms` and starts `since_ms` afresh. An ID in a ticket's form needs no claim at a hub, as its peer names the one worker that can have it.

### The uses of `safe_stamp`

The prototype advanced `safe_stamp` past unsynced facts. That would break rules 5 and 12. It must stay a true prefix, and a ticketed order is watched like any other, but asks for no sync. Two new questions take over some of its uses.

- An order is *shared* if its opening is safe, or it has a ticket and both memories have it.
- It is *firm* if it is safe, or it is shared and its `revision` is still its `opened`. The lead's later decisions still wait for both disks.

| Place | Today | With tickets |
|---|---|---|
| `placing.acknowledged`, `readers._announce`, `stages.stage_of` through `Replica.stage` | `opened <= safe_stamp` | shared |
| `readers`: concluding an order, and sending the pairs that no herald named | `is_safe` | firm |
| `verdicts.speak_for_reading_heir`, `claims` for a take-over, `losses` | `is_safe` | firm, or they would wait for a sync that nobody has asked for |
| `removal`, in `may_abandon` | `is_safe` | firm, since the holder may have been told `complete` |
| `readers._announce`, alone | It refuses if `opened > shared_stamp`. | An order that this end has armed can only fail. |
| `placing._give_up` and `admitted`, `readers._refuse` | They refuse an order that is not yet safe. | Likewise, unless the follower has declined. |
| `steps._take_safe_facts` | It announces and arms. | That happens at the steps above. Once safe, it must do neither twice. |
| `steps.synced`, `Replica.on_own_disk`, `with_sync` | They arm early on quick disks. | Only for orders without a ticket. |
| `coverage._mark_alone`, `_safe_part`, `_take`, `take_safe` | Both disks | Unchanged. An order on a ticket must count as open, so that a mark syncs it. |
| `verdicts`, for `recorded` and for a failure in the holder's place; `cancels`, twice; `progress.give_up`; `readers._dismiss_if_replaced` and the refusal in `_announce`; `lead`, for filing | `is_safe` | Unchanged. Each follows a verdict or a stamped decision, whose sync covers the opening. |
| `statements._heard_of`, for `progress` and `resume` | A client cannot have had a commit whose stamp is above `safe_stamp`. | A filled grant becomes a commit with the opening's stamp, which must count once it is shared. Otherwise the node cuts short a true acknowledgement of pairs that it has no note of sending. |
| `readers._send_measured`; `readout`; `lead`, for streams | `safe_stamp` | Unchanged. They concern measured orders. |
| `Replica.next_safe`, `_merge`, `go_alone` | They advance it. | Unchanged. |

## What the model showed

`python journal/tickets_model.py` takes about four minutes on three cores, so CI does not run it. With all rules it finds no violation in 9,059,985 states, with two or three crashes, stops or moves.
Each of 54 rows leaves out one rule or tries another design, and finds the violation that it names. It has one ticket and no time, and it explores its features in groups and not all at once.

These were our wrong guesses.

| Guess | What goes wrong |
|---|---|
| A hub's workers mark each book's prefix, so that other links refuse its IDs. | The hub loses its disk, and the neighbour that has the book is down. A faulty client then places the ID on another link. To wait for that neighbour would stop the other links. With the peer in the ID, no marks are needed. |
| A witness closes a book after the merge. | One end crashes, and the other is then stopped as planned, so no witness is left. Closing as the session ends needs no witnesses at all. |
| An end closes the books that it has. | The lead syncs a book and crashes before the follower hears of it. That would be doubt after one crash. |
| Closings are enough. | The lead is taken over with a book that only it has, and the follower crashes before it syncs its closing. The book comes back with the former disk. So an epoch must close all earlier ones. |
| The herald as the follower's word makes an early arm safe. | The herald can be late too. The lead gives up and refuses, while the receiver has the pairs. |
| The last used ticket is all that a client must name. | A refused ticket below it stays in doubt for good. Clearing all the rest would clear orders that still await their verdicts. |
| A book needs no receiver, or its notice can end once the client has restored. | The requester has a pair, and the receiver never heard of the order. |
| The note is raised before the arm. | The lead can acknowledge before it arms. |
| A restored order is a new row. | A former host returns with the original, which is then billed too. |

Four things cannot be promised in full.

- **The receiver is told at least once.** It acknowledges the notice, its node crashes before the sync, and the notice comes again. One client drops the repeat, but its successor cannot know of it.
- **A liar can clear a ticket that it has used.** Look-ups then say `unknown`, as no node knows better. The ID still makes no second order, and the gap stays. A liar can also restore an unused ticket, at its own cost.
- **A stop whose disk cannot sync is a crash.**
- **A machine that is restored with its memory** would close books whose later orders it has forgotten. If its peer has crashed too, those orders are `unknown`. The model has no such fault.

## The checks

The audit's `promises/tickets.py`, the draw `tickets` and the independent rules 3.32 to 3.35 and 11.13 came before the code, each with a forged history or a planted fault that it catches.
`tests/support/broken_books.py` breaks rules 1, 2 and 6 to 13 in the built code, and a test must find each fault. The draw `lanes` adds short orders to the cases of every other draw, whose own IDs get no tickets.

One rule was too strict at first. It held even an unacknowledged order to its holder's verdict. But a former host had admitted one alone, and when its disk came back the order was `running` for a moment.

Another called it hasty when a node said `unconfirmed` before the deadline, although the requester's node had been removed for the retention time. The guarantees state that limit, so the audit now allows it.

Older rules demand that every acknowledged order has a row. They give way only for a ticket that an application was told is in doubt, and for its link's state.
They are `unnamed_gap`, `needless_gap` and `wrong_usage` in the search, and 11.1, 11.3 and 11.6 in the independent check.

The first draw found no trace of four of 15 planted faults in 60 seeds, as its crashes seldom took a book or a dead holder's order, and a kill's notes hid a needless doubt.
Slow disks before the crash, more lost holders and reboots after clean stops raised a missing closing from 1 seed in 60 to 10 in 80. Five faults are still so rare that each has a test of its own.

The search found these faults in the first version of the books.

| Fault | Cure |
|---|---|
| An end whose peer had been removed put its books in doubt. The peer returned, had never crashed, and its client never retired the lane. | A doubt with which no epoch has begun is judged again in the next session. |
| Such an end closed its books as it judged them. When its peer returned without notes, its own were no longer read, and a retired lane fell into doubt. | Only a merge closes a book. |
| Such an end said `recorded` and restored nothing. | It restores alone, under a stamp of the epoch to come. |
| A holder that repeated an unanswered order was told `ended`, and so never asked for the pairs that only the receiver had. | It is told of the doubt, and resumes the order once it has restored it. |
| A look-up of a restored order said `running` for a moment, long after its deadline. | It says `catching_up` until the verdict is safe. |
| A repeat of a ticket in doubt, while a link copied its archive, was parked and retried without end. | The doubt adds to the reasons to wait, and hides none. |
| An end that lacked the link, or was alone, confirmed a lane's retiring. Its peer returned with the book, whose doubt nobody then cleared. | `retire` waits for both ends. An error does not do, as an idle client has no timer to repeat it. To drop the connection when a link appears would fail the client's other orders. |
| An old disk, alone, heard the failure of an order that only its absent peer had. It dropped that as expired, since earlier orders of the epoch had. | It dates such a verdict with the epoch to come. |
| Two old disks put a billed order in doubt, and look-ups said so while the store was down. | A look-up of a ticket in doubt waits for every store that is connected, and says `catching_up` if none answers. |

## Tickets that are in doubt twice

Two old disks can reopen a book whose lane was retired, and the notice then lists tickets that were fulfilled and billed. No protocol avoids that.

| One run | The other |
|---|---|
| Both disks are copied with the book open. A ticket is fulfilled and billed. Its holder exits, and both nodes restart from the copies. | The site loses power just after that ticket's pair has reached the requester alone. No disk has the order, and the holder dies. Promise 1 demands the notice. |

The disks are the same in both runs. A store can tell them apart only if it answers, and a notice that waited for one would still list the tickets that a holder restores a moment later.
So the notice speaks only of pairs that the receiver never got, which is true in both runs. A holder that still runs could clear the lane again, but it no longer has the terms to restore its orders.
Clearing would then call used tickets `unknown`, which is less true than `in_doubt`.
