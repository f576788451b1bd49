# The qlink adapter was thrown out for welcoming many purposes

**Found by.** Model-run testing of the clients.

**How it showed.** The node hung up twice in 256 calls of `put`, and named a limit of 10,000 requests a second.

**Cause.** Each `put` is an `accept`, of which a node takes 100 a second.

**Fix.** After a burst of 25, a client sends 50 a second. A call that a later one has overtaken sends nothing. The node
names both limits.

**Cost.** 256 calls take 4.6 s.

**Test.** `test_a_run_of_accepts_keeps_to_the_node_s_limit_and_the_last_stands` in tests/client/test_lifetime.py.
