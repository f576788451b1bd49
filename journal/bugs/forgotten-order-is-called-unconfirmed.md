# An order that the nodes had forgotten was called `unconfirmed`

**Found by.** The seed search (`closing`, 18015847), and a review of the limits in the guarantees.

**How it showed.** A client resumed an order whose outcome its predecessor had read over a retention time before. It heard `unconfirmed`, which is the word for a verdict that was lost with its holder.

**Cause.** The node said `unknown`, but the library's `Outcome` had no such state.

**Fix.** It has that state now, always with the reason `forgotten`. The audit and the independent check still record it as `unconfirmed`, so that it needs an excuse as before.

**Test.** `test_a_receiver_says_that_its_order_is_forgotten_only_if_its_node_does` in tests/client/test_sure_outcomes.py.
