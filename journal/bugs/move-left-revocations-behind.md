# A move from a backup brought a revoked token back

**Found by.** A test on real processes.

**How it showed.** Without etcd, the leaked token worked at the node's new host.

**Cause.** Only the former host had the list of revoked tokens.

**Fix.** `move` asks each running node for its list, and marks those tokens as revoked in the secrets that it exports. A lost node cannot be asked.

**Test.** `test_without_etcd_a_node_that_moves_takes_its_revocations_along` in tests/takeover/test_revoked_tokens.py.
