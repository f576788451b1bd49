# A cancel by ID missed an order on another link

**Found by.** An independent test of the hubs' fixes, on real processes.

**How it showed.** A client had finished an order, and its ID was later used on another link. That client's `cancel` of the ID said `NotFound`, and the order ran on.

**Cause.** The client sent the peer that it remembered, as a hint. The node had begun to take a `peer` as binding, as the protocol says.

**Fix.** A cancel by name or ID has a `peer` only while the client has that order open.

**What is left.** The library of 0.4.0 still sends the hint, so it gets this answer from a newer node until it is upgraded. The node cannot tell a hint from a `peer` that is meant.
That library sends the very same line to cancel an order of its own that has had no answer. If the node searched on, that line would cancel another client's order of the same ID.
The answer `unknown`, whose `asked` lists only the named link, is true in both cases and destroys nothing.

**Test.** `test_a_name_is_tied_to_a_link_only_while_its_order_is_open` in tests/client/test_namesakes.py.
