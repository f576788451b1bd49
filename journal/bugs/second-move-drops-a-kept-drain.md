# A kept drain ends if the node's new host is lost before it reports

**Found by.** an independent test of take-over

**How it showed.** After `drain b --keep`, the standby was killed just before `move b`, which succeeded. The former host took `b` back,
and it fulfilled orders. `move --force` does the same, and so does 0.4.0. The drain lasts if the standby has run the node first.

**Cause.** `rules.after_take_over` takes the holds from the lost host's last report, even if that is older than the node's arrival.
`publishing._carry_holds` reads them in the same way.

**Still open.** No fix has been tried. Both could keep the arrival's holds until the host has reported a version in which it has the
node.

**Test.** An expected failure in tests/takeover/test_open_standbys.py.
