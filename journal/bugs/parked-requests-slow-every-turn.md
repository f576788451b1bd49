# Parked requests slowed every turn

**What happened.** An application cancelled thousands of unanswered orders on a cut link. Each cancellation was parked, and each of the link's turns looked at all of them.
The cost grew with the square of their number, and the node's other links paid for it.

**The fix.** A turn looks only at the orders that are awake. An order that awaits the lead's answer is woken by that answer. One that awaits the peer's word is woken when
anything changes on which that wait depends, which `_Outlook` lists. The other waits are few or brief, and stay awake.

**An option that we rejected.** Looking at a few parked requests in each turn is simpler, but a request that is ready could then wait for many turns.

**Tests.** `test_parked_cancellations_cost_in_proportion_to_their_number` counts the looks. tests/virtual/test_parked_requests.py checks in the seed search's cases that no request oversleeps.
