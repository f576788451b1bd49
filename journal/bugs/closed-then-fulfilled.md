# A closed client said `failed`, and the order was fulfilled

**Found by.** Model-run testing of the outcomes.

**How it showed.** The client was closed while its node was down, and the next one repeated the ID.

**Cause.** Closing ended every held order as failed, which nothing made true.

**Fix.** Closing asks the nodes to cancel a resumable order, and reports what they say within 0.9 s. Otherwise the order
is detached. An offline cancel of a standing order had the same mistake.

**Cost.** Reading such an order raises `ClientClosed`, where it gave an outcome.

**Test.** `test_closing_without_a_node_fails_no_order_that_another_client_can_fulfil` in
tests/client/test_sure_outcomes.py.
