# A node stayed drained for 20 s before it returned to its disk

**Found by.** A test of real processes against the manual.

**How it showed.** Two neighbours' hosts were lost together, and came back. One node then refused orders on all its links for 20 s.

**Cause.** Its standby had a disk from an earlier stay, with outcomes that seemed unsaved. They were on the link that waited, so no application could
save them. We first blamed orders copied from the peer, but a link that waits copies none.

**Fix.** The drain before a return leaves out the links that wait.

**Cost.** None.

**Test.** tests/takeover/test_lost_hosts.py.
