# A revoked client called its moved node unreachable

**Found by.** A test on real processes.

**How it showed.** Once a node ran on a standby, a revoked token got `NodeUnreachable` after the whole timeout, and not `Denied`.

**Cause.** A client follows its node to the host that shows the highest incarnation, and only a `welcome` showed one.

**Fix.** A denial has the incarnation too. The client turns to that host after a second, in which a later incarnation can still welcome it, since a replaced process may have old secrets.

**Test.** `test_a_revoked_client_is_told_so_wherever_its_node_runs` in tests/takeover/test_revoked_tokens.py.

**Cost.** The event `error` has one more optional field.
