# A restart, or a standby's early loss, takes a waiting node's way back (partly open)

**Found by.** a test on real processes

**How it showed.** Two neighbours were taken over, and their link waited. After `restart --all` or `upgrade --force` they never went
back, although `status` still advised waiting for their host. In another run, a node's standby was its neighbour's host, and was lost
just after the take-over. The node later returned to that host, and not to the one with its history.

**Cause.** A disk may count again only if no successor has served the link. `Returns._review` takes only a node's first process as
proof of that. `_unserved_after` has no proof for a host that never reported on the node, so it takes that host for the last to serve.

**Fix.** A link that has once waited in the first process, or whose ends came at once, is never served by that incarnation. So a restarted
node returns if all its waiting links are such. A new warden takes the list from its host's last report. The supervisor now checks that the node has
not restarted since it was seen drained. moves_model.py has the wider rule, and finds no hole in 1,340,850 states.

The standby's early loss stays open. A missing report is no proof, as a node can serve before its host reports.

**Test.** `test_neighbours_return_to_their_disks_after_a_restart` in tests/takeover/test_lost_hosts.py, and an expected failure in test_rules.py.
