# A restart, or a standby's early loss, takes a waiting node's way back (open)

**Found by.** a test on real processes

**How it showed.** Two neighbours were taken over, and their link waited. After `restart --all` or `upgrade --force` they never went
back, although `status` still advised waiting for their host. In another run, a node's standby was its neighbour's host, and was lost
just after the take-over. The node later returned to that host, and not to the one with its history.

**Cause.** A disk may count again only if no successor has served the link. `Returns._review` takes only a node's first process as
proof of that. `_unserved_after` has no proof for a host that never reported on the node, so it takes that host for the last to serve.

**Fix.** None yet. `Arrival.unserved` may be proof enough after a restart, but not for a take-over by 0.6.0. A missing report is no
proof, as a node can serve before its host reports. Both changes bear on safety, and need the model in moves_model.py first.

**Test.** Expected failures in tests/takeover/test_lost_hosts.py and test_rules.py.
