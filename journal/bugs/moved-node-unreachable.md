# A node whose address was edited was lost to its clients

**Found by.** model-run testing of the operator's tools

**How it showed.** `restart` failed, and no credential reached the node.

**Cause.** Credentials were written only with new tokens, and the certificate kept the old host.

**Fix.** `reload`, `export` and each edit rewrite both to follow the network file. Commands on the node's machine ask it
where it still listens.

**Cost.** Between the reload and the restart, the new credentials reach nothing.

**Test.** `test_a_node_that_is_moved_by_hand_is_reached_at_its_new_address` in tests/runtime/test_draining.py.
