# `status` missed a dead station, and called a hub's serving links down

**Symptoms.** The first `status` after an idle link's station had died said that the link served. With one of a hub's workers paused, it called all the hub's links down.

**Cause.** Both were guesses from silence. A node reported what it had last heard, up to 10 s earlier. So a neighbour's word could not be trusted against a silent node either.

**Fix.** `inspect` with `fresh` probes each link's other parts, and answers once each has replied or counts as down. A neighbour that has heard a silent node since the request speaks for their link.

A partial answer from the hub's other workers was considered. It does not help a connection that the kernel has given to the paused worker.

**Speed.** At 1,000 nodes `status` took 5.3 to 6.8 s, and once 14.6 s. Half of that was TLS handshakes on one core. Forked processes now share them, which takes 1.2 to 1.6 s on 32 quiet cores.
The first such version asked every node at once. On nine busy cores up to 345 nodes then timed out in each other's way. With 20 at a time in each process, none did, and it took 3.2 to 4 s there.

**Tests.** tests/monitor/test_roll_call.py.
