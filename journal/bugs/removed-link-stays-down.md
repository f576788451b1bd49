# A removed link to a dead neighbour was `link_down`, if its node had restarted before

This is mended for quotes, and for orders whose ID the client makes up.

**Found by.** Model-run testing of the operator's tools.

**How it showed.** b was stopped for good, a restarted, and then the link was removed. For the retention time, quotes and orders
were refused as `link_down` with a retry time, and `open_orders` raised `NodeBusy`.

**Cause.** An end that has not caught up since its start waits for its peer, whether or not it ran at the removal.

**Fix.** A quote is never a repeat, so it now says `no_such_link` at once. So does an order that is sent for the first time with
an ID made from its client's own, as the library's are by default. The manual says which ends wait.

**A limit.** Other orders and `open_orders` wait as before, until the other node is back or is removed too. Ending the wait gives a
false answer: an order is fulfilled, b is paused, a restarts with an empty or old disk, and the link is removed. To a, that looks
like the case above. Alone, it would call the order unknown and refuse its repeat for good, until b woke and showed it fulfilled.

**Cost.** During the wait a quote and an order give different reasons.

**Test.** The two tests of `an_end_that_waits_for_its_peer` in tests/virtual/test_links_added_again.py.
`test_an_end_whose_disk_may_be_old_says_to_ask_again_while_its_neighbour_may_return` in tests/virtual/test_settling_removed_links.py shows the limit.
