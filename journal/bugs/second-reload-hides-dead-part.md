# A second `reload` succeeded while a new node could not start

**Found by.** Model-run testing of the operator's tools.

**How it showed.** The first named the node, whose port was taken. The second exited 0.

**Cause.** It waited only for the parts that it had itself added.

**Fix.** The supervisor tries each failed part again at once, and names all that should run. `reload` waits for each.

**Cost.** `reload` fails while any part under `entlink up` cannot start.

**Test.** `test_each_reload_names_a_new_node_for_as_long_as_it_cannot_start` in tests/runtime/test_containment.py.
