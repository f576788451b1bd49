# A kept drain ends if the node's new host is lost before it reports

**Found by.** an independent test of take-over

**How it showed.** After `drain b --keep`, the standby was killed just before `move b`, which succeeded. The former host took `b` back,
and it fulfilled orders. `move --force` does the same, and so does 0.4.0. The drain lasts if the standby has run the node first.

**Cause.** `rules.after_take_over` takes the holds from the lost host's last report, even if that is older than the node's arrival.
`publishing._carry_holds` reads them in the same way.

**Fix.** A host's report names its nodes' incarnations. `Notices.holds_of` gives both callers the holds that the node came with, until
its host has reported on this incarnation. Comparing versions would not do, as any later edit would bring an undone drain back.

**Test.** tests/takeover/test_destinations.py.
