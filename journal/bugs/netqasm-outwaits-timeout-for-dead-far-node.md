# A NetQASM requester waited for ever for a node that was down

**Found by.** An independent test of the clients, on real processes.

**How it showed.** The receiver's node was stopped, and the command still ran long after `--timeout`.

**Cause.** The requester's thread reads the receiver's order too, which has no outcome while its node is down.

**Fix.** It reads that order only if its own has given a pair, and only until the timeout.

**Test.** tests/netqasm/test_pair_source.py.
