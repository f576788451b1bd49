# Removed nodes ran on, and took a revoked token

**Found by.** A test on real processes.

**How it showed.** `app remove` succeeded while a host without etcd still ran removed nodes. Without etcd, `export --all` left out a host whose last node had been removed.

**Cause.** Both looked only at the parts that the network still has.

**Fix.** A revocation counts each removed node that a lagging host's version has. The first folder remembers the hosts of removed parts as former hosts.

**Test.** `test_a_removed_node_counts_until_its_host_has_stopped_it` in tests/takeover/test_revoked_tokens.py, and tests/runtime/test_later_exports.py.
