# One state gave two matrices

An independent test of programs made one pure state in 40 histories, and read it with `whole`. The mean had a purity of 0.63.

**Cause.** The other qubits came in the simulator's working order, in which any gate or read at any node brings its qubit to the front.

**Fix.** They are sorted by node and then by slot, which is the order in which the node's programs brought them in. The order of arrival at the simulator would not do, since two nodes' moves race.

**Test.** `test_a_whole_state_lists_the_others_by_node_and_arrival_whatever_was_touched_last` in tests/simulator/test_processor.py.
