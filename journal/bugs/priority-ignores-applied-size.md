# Nodes' priority kept to a network's first size

**Found by.** model-run testing of the operator's tools, after the first fixes

**How it showed.** After `apply`, a restarted node was lowered, or not, by the old number of nodes.

**Cause.** The launcher counted them once.

**Fix.** It counts at each start. A node that runs keeps its priority, which it could not raise again.

**Cost.** None.

**Test.** `test_a_node_starts_with_the_number_of_nodes_as_it_is_now` in tests/runtime/test_containment.py.
