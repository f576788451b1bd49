# A cut-off receiver lost all but 1,024 outcomes

**Found by.** A test of ours, which was an expected failure in 0.4.0.

**How it showed.** A receiver was away for longer than the retention time, and heard `unconfirmed` for its oldest orders.

**Cause.** A node kept 1,024 outcomes for an application on a link, although one receiver can have 4,096 orders open there.

**Fix.** The client that is owed the most has a limit of its own, of 5,120. An absent client gets no new orders, so that covers all that were open, and 1,024 more. The application's other absent clients share the old limit.

**What we did not use.** Refusing new orders at the limit. A dead client on another machine cannot be told from one that is cut off, so its outcomes would lock its application out for good. For the same reason some bound must stay. A client that is past it is told `forgotten`.

**Why a bound must stay.** In one run, clients on another machine die one after another, each with an outcome unread. In a second run one of them is only cut off, and returns at the end. The node sees the same in both until then, so it must keep every outcome for ever or drop one that is still wanted.
A client that returns asks about each order that it knows, and hears `forgotten` for the dropped ones. It cannot ask about an order whose offer it missed, and is not told of that one. It has none of that order's pairs, and the requester has been told that they are void.

**Why a mark is no fix.** One "dropped through" mark for each application is bounded, and could warn every returning client that it may have missed something. But the promise is that the client is told the order's name and its pairs' IDs.
Take any number of clients that are each cut off just before one offer, with names of the requester's choosing. Any one may return, and knows nothing of its order. So the node must keep every name, and no bounded state can. Only a weaker promise could be met by the mark, and it would also warn clients that had missed nothing.

**Test.** `test_a_receiver_learns_any_number_of_outcomes_late` and the next in tests/virtual/test_last_words.py.
