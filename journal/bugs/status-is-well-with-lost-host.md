# `status` exited 0 with a lost host or etcd

**Found by.** a review of the documented limits

**How it showed.** A script that watched the exit status never learnt that nothing could be taken over.

**Cause.** Health went by the nodes and links alone.

**Fix.** `entlink status` of the whole network says `degraded` then. `/healthz` is as it was, since a load balancer must not turn
away from nodes that serve.

**Test.** The first two tests in tests/takeover/test_etcd_faults.py.
