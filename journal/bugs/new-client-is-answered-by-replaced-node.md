# New clients were refused by a replaced node

**Found by.** an independent test of etcd's faults

**How it showed.** 25 s after a take-over, a third of new clients were refused as `link_down` by the node that was cut off.

**Cause.** A client settled for the first welcome, while it was still knocking at the other host.

**Fix.** `connect` returns only after the first knock, which no longer waits for its turn.

**Cost.** While the other host is silent, connecting takes 0.25 s longer. If that host is paused, and so accepts connections, it
takes up to 1 s longer.

**What is left.** A client that cannot reach the successor within those times still hears the replaced node, until a later knock
is answered. Waiting for certainty would stop every client whose standby is dead.

Any fixed wait leaves such a case. In one run the node has been replaced, and the successor answers just after the wait. In another, the node is only cut off, and its standby is dead. The node and the client see the same in both until then.
In the second the order must be refused as `link_down`. That refusal is safe in both: it admits nothing, and is final only for an ID that no other process can have seen.

**Test.** `test_a_new_client_does_not_settle_for_a_replaced_node_that_is_quicker` in tests/client/test_following.py.
