# A revocation was only a message, which nobody confirmed

**Found by.** Tests of the operator's commands on real processes.

**How it showed.** A leaked token worked on, or worked again, after `app remove` or `app renew` had said that it was dead. That followed a repeated or interrupted command, a take-over after an outage of etcd, a node that could not reload, and a host that was cut off and replaced.
The refused command `app remove operator` killed the operator's token at every node.

**Cause.** The command read the digests from the first folder, where its own first run had replaced them. It sent them only to the present nodes of hosts that lacked the version, and after any error at all. Only the node's present host kept them.

**Fix.** A node's secrets list its revoked tokens, and each host keeps all that it hears of. A host reports which nodes lag behind its version. The command answers for every copy that can still run. [direct-revocations.md](../direct-revocations.md) has the design.

**Test.** tests/takeover/test_revoked_tokens.py, and the seeded drill in tests/takeover/test_random_revocations.py.

**Cost.** The commands wait for the nodes' reloads, which takes up to about a second. They now fail for a host that was stopped cleanly, since `takeover trust-files` can start it with the token. A node's secrets grow by one digest for each revoked token, up to 1,024.
