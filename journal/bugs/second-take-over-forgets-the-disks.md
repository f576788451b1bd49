# A second take-over forgot a link's only disks

**Found by.** A test on real processes.

**How it showed.** Two neighbours were taken over, and later their standby was lost too. When all hosts were back, the nodes returned to the standby's empty disks. The link waited for good, and `status` advised a vouch, which gives its orders up.

**Cause.** An arrival named only the last host, and a node returned only to its first standby.

**Fix.** Each link has its own way back, to any standby. A take-over hands it on if the replaced incarnation is known never to serve that link ([the design](../take-over.md#the-way-back-after-two-take-overs)).

**Cost.** A warden inspects a node that it has taken over once a second until that has its history, even while the former host is away. `network.json` has a new field in `arrivals`.

**Test.** `test_a_link_waits_for_its_disk_through_a_second_take_over` in tests/takeover/test_lost_hosts.py, and `test_a_second_take_over_keeps_the_way_back_of_a_link_that_has_not_served` in tests/takeover/test_rules.py.
