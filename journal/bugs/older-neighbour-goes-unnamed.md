# A node did not name a neighbour of the previous wire version

**Found by.** Running one host on 0.3.0 and one on 0.4.0.

**How it showed.** Their links were down, and no log said why. `status` knew only because the old node could not read its request.

**Cause.** Wire version 4 starts a channel's ID with its link's tag, so that a hub's workers can share a port. A node looked the ID up before it read
the version, and dropped the greeting. The tests changed only the version's byte, and gave the datagram straight to its channel.

**Fix.** Every version signs its greetings alike. So a node offers a datagram of another version and an unknown ID to each of its channels, and the one whose other end signed it reports the mismatch.
Deriving the old IDs too would have been cheaper, but is code for one old version, and the next change of IDs would need more.

**Cost.** Those checks are paced to about a tenth of the node's time. The old node still says nothing. On a hub, a greeting is recognised only if it happens to reach its link's worker.

**Test.** tests/node/test_other_wire_version.py.
