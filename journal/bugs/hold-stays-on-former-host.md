# A node was stopped again when it moved back

**Found by.** A test of real processes against the manual.

**How it showed.** A stopped node was taken over, and started on its standby. `entlink move` then sent it back, and it stayed down. A kept drain
returned in the same way.

**Cause.** The hold was copied to the standby, and the former host kept its own.

**Fix.** A host drops a node's holds when it learns that they have gone with the node.

**Cost.** None.

**Test.** tests/takeover/test_lost_hosts.py.
