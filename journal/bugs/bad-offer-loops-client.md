# A refusal that could not be decoded kept a client reconnecting

**Found by.** Model-run testing of the clients.

**How it showed.** `create_standing` never returned, and the client's other orders went unanswered.

**Cause.** The client could not decode the offer of offer-past-7-days.md, and each new connection drew it again.

**Fix.** No such offer leaves a node.

**Cost.** None.

**Test.** tests/virtual/test_restored_orders.py.
