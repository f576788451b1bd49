# `reload` succeeded while a node kept a revoked token

**Found by.** model-run testing of the operator's tools

**How it showed.** With a node's port edited, `app remove` and `reload` exited 0, and the node still took the token.

**Cause.** A new address voided the whole reload, and a signal has no answer.

**Fix.** A node keeps its address and takes the rest. Every process answers at a Unix socket in `run/` (parts/desk.py),
and `reload` fails unless each says that it took the files on.

**Cost.** `reload` waits for the slowest part. `run/` must be on a file system that has sockets.

**Test.** `test_a_node_whose_address_awaits_a_restart_takes_a_revocation_at_once` and the test after it, in
tests/runtime/test_revocation.py.
