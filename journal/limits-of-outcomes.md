# What is left of the bugs about outcomes, and why

Most have an expected failure in tests/virtual/test_open_outcomes.py. For a cancelled order with no holder, and one whose every clock
has rebooted, look-ups now give [an answer that is true in both runs](overdue-orders.md).

## No protocol avoids these

Each row gives two runs that the party which must act cannot tell apart, and in which the promises ask for different acts.

| Bug | One run | The other |
|---|---|---|
| A failed order is fulfilled | Both disks are copied. The order is cancelled. Then every process restarts, the nodes from those copies. It must not be fulfilled. | The site loses power at the moment of the copy. Every disk and process is the same afterwards, and a measured order must survive that. |
| A cancelled order with no holder is not `failed` | The order is fulfilled and its holder exits. Every process restarts, the nodes from old disks. A cancel must not make it `failed`. | The same power cut, and then a cancel, which should. |
| A holder on another machine is taken for lost | Its connection breaks as its machine dies. Look-ups must come to say `unconfirmed`. | The connection breaks, and stays broken for longer than the node waited in the first run. They must not. |
| The pairs of a client on another machine are voided | It dies before it has saved them. The other end must be told. | It has saved them, and is cut off for longer than the node waited in the first run. |
| A holder that is cut off says `deadline` | Nothing happens, and it must say `deadline` by then. | The receiver cancels, and the order must fail as `cancelled`. Both say `failed`. |
| A replaced holder that is cut off says `failed` | Nobody takes the order over, and it must say `failed` by its deadline. | Its application has called `resume`, which says that this client is gone. |
| A new client is told that a fulfilled order's stored pairs are lost, and in doubt | The holder takes them and says `fulfilled`. It and both nodes crash before any disk has that. | They crash a moment sooner, and the pairs must be reported lost. |
| An ID is used on a second link | A node comes back with an old or empty disk while one neighbour is down. The ID was used with that neighbour. | It was not, and a fault must stay on its own links. |
| A station that is silent past the deadline puts pairs in doubt (tests/link/test_grants.py) | A node restarts, and the station is dead for good. The receiver must hear of all the order's pairs, and then of its outcome. | The station is only silent, for longer than the nodes waited in the first run. "In doubt" is true in both. |
| A void that is not in doubt later turns false | A client gives up measured pairs, and their void is told. That client exits, and both disks go back to before the loss. | Both nodes lose power at the moment of those copies, and a successor must get the pairs. |
| Former nodes serve again with an old `network.json` | Both ends have moved. Their former hosts start with the earlier file, and reach only each other. They must not serve. | Nothing has moved, and the two are cut off from the rest. Their link must serve. |
| A removed link's order is not `failed` | The order is fulfilled, and its holder exits. The link is removed, and both ends start from old disks, with no station to count its pairs. | Both ends lose power before its last pairs, and the link is removed. |
| An end runs on after a removal that it never saw | It is down while the link is removed and the earlier file is put back, and its peer is then silent. | Nothing was removed, and a measured order must outlast the peer's outage. |
| A new client settles for a replaced node | The node is cut off and replaced, and its successor is slow to answer. | The node is sound, and its standby's host is dead for good. |
| An order runs for its whole deadline again | Every clock reboots, and the outage outlasts the deadline. | It is short, and a wall clock jumps ahead. |

A disk at the station would narrow the first two, but the station may lose that too.

For the ID, we tried refusing orders while any link of an emptied node has yet to catch up. With one neighbour down, a healthy link then
refused 60 of 60 orders that it otherwise fulfils. It would also stop a new network until its last node starts, and does nothing for
an old disk. The two orders stay apart, each with its own outcome, and a true retry names the same peer.

An independent reading disputes two rows. The ID on a second link and the void that turns false can both be avoided at a price, so they are trades. The known issues keep both.

## Limits that a refusal, a wait or some memory has narrowed

| Former limit | Now | Cost |
|---|---|---|
| [A copied disk takes a living holder's order](bugs/clone-takes-live-holders-order.md) | Only a clone of the memory can. | A repeat after a reboot raises `HeldElsewhere`. |
| [A neighbour that is 0.1 s slow lets an ID make a second order](bugs/two-links-one-name.md) | It must be silent for 1 s. | Chosen IDs wait for up to 1 s after a node's start. |
| [A holder forgets a verdict after 16,384 orders](bugs/holder-forgets-verdicts.md) | It keeps over 2 million. | Each takes 16 bytes, up to 64 MiB in all. |
| [A running station forgets a failure after 4,096 others](bugs/witnesses-forget-failures.md), and a receiver after 1,024 | The station forgets none before its deadline, and a receiver keeps 2 million. | Past 4,096, the reason becomes `history_lost`. |
| [A recalibration makes a station forget its counts](bugs/recalibration-puts-pairs-in-doubt.md) | The limit is gone. | There is none. |
| [A later client hears `unconfirmed`, with `forgotten`](bugs/forgotten-order-is-called-unconfirmed.md) | It hears `unknown`. | `Outcome` has a fourth state. |
| [A false claim to the node's clock is believed until the first `pong`](bugs/false-clock-believed-before-first-pong.md) | It is believed only afterwards. | An order behind a late `hello` waits for that `pong`. |
| [Look-ups give up on a far holder after 3 s](bugs/look-ups-give-up-on-a-far-holder.md) | They wait until 60 s past the deadline, if it has a lifeline. | They wait as long for a dead one. |

Four trades were not made.

- **A longer wait for a holder whose connection broke.** We tried the wait of a silent holder, 60 s from the deadline, in place of 3 s. Look-ups then said `catching_up`
  through a cut of 55 s, and the verdict afterwards. But a dead holder's receiver gets its voids and its outcome only after that wait, and fault tests in
  test_last_words.py, test_one_reader.py and test_regressions.py failed. It was undone.
- **Every measured void in doubt.** No node can tell whether its disk will later be put back, so only marking them all is true in both runs. The commit "Try marking every measured void in doubt" does so, and
  `test_a_successor_gets_no_pair_that_was_surely_void` then passes. But promise 1 leaves a void unmarked when the other end is known to lack the pair, and the independent check 1.18 allows doubt only for a cause.
  A holder that was merely paused then caused doubt, and test_needless_doubt.py failed. No application would gain, as it discards both kinds of void, and the successor gets the pairs either way.
  The other true answer is to report all unacknowledged pairs lost after both nodes restart, which loses results in every plain power cut.
- **Earlier voids after a node and its holder reboot together.** We feared that these came only after the retention time because a reboot no longer proves a holder dead. They did before too. With a retention time of 300 s, a sealed order's
  void came after 307 s with that proof, and after 365 s without. A failed order's came after 309 s either way. A restarted node cannot tell a holder that missed the pairs from one that used them and
  closed, and whose successor hands in its acknowledgements. An early void would have the receiver discard good pairs. Promise 1 sets no time for a void.
- **`no_such_link` from a restarted node whose removed link's neighbour is down.** The node's disk may be old, and lack an order of that ID which was fulfilled on this link.
  A final refusal would contradict that order, and `link_down` is true in both runs. This is the rule for any link that has yet to catch up: it admits nothing, and the others serve.

## These have no fix yet

| Bug | Why |
|---|---|
| A connected holder that `resume` replaces says `unconfirmed` | Programs of 0.2.0 are told that its order ends at once, when nobody knows the outcome. If it watched instead, a program that was replaced would run on for as long as the order, which can be days. It was not built. |
| A receiver misses over 5,120 outcomes for the retention time | A node's memory is bounded, and the absence is not. Refusing its orders would not help, as it has already accepted these. |

## These turned out not to be bugs

| Lead | Why |
|---|---|
| Blocks that are taken after `close` are never acknowledged | They are like any that an application has not acknowledged: a successor gets them again, or the other end is told to discard them. To withhold them would take pairs from a loop that another thread's `close` has ended. |
| 3 s after a node's restart, the truth record still had one of its halves | An idle simulator writes a timer's reset only when it next wakes, with the true time. In 12 virtual runs the halves were reset after 0.55 s, and the record showed that after 3 to 6.4 s. |
