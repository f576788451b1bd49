# After an upgrade with etcd, any host could read or forge all records

**Found by.** A reading of the limits that the manual had gained.

**How it showed.** The secrets of the recorders that `entlink upgrade` added to a network from before 0.6.0 followed from the key that all hosts share.

**Cause.** The upgrade needs no export, and that key seemed the only secret that a node's hosts and a recorder's have in common.

**Fix.** They need none in common. A node's secret follows from its own key for TLS. Each recorder gets the hosts of one node, and the version has its secrets sealed with that node's key (runtime/config/first_secrets.py).
Demanding an export would have been simpler, but would have left an upgraded network without bills until then. A network that 0.6.0 has upgraded still needs one rotation.

**Test.** tests/takeover/test_first_secrets.py, and the upgrades in tests/upgrade/test_released_site.py.

**Cost.** Until the next edit, the network file is about 90 bytes longer for each node.
