# A grant outlasted its link's vouching while the lead was cut off or dead

**Found by.** Model-run testing of the link.

**How it showed.** With the ends cut off from each other, both applications got the rest of a standing order's 16 sets
with bounds of 0.96 and a true fidelity of 0.80, while `status` showed the loss. With the lead dead, the follower's
application got such a pair 179 s later.

**Cause.** Only a new epoch stopped a grant, and that needs both ends.

**Fix.** Each `Arm` says which loss its plan allows for. The station binds nothing while it knows of a greater one, or
its own evidence is too old. The lead also withdraws its grants without waiting for an epoch.

**Cost.** A comparison for each look at the queue.

**Test.** `test_a_grant_stops_with_the_vouching_though_the_ends_cannot_open_an_epoch` and
`test_a_station_binds_no_pair_past_the_vouching_though_its_lead_does_nothing`, in
tests/virtual/test_vouching.py.
