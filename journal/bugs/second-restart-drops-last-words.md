# A second restart in a peer's outage lost a closed client's cancel and acknowledgement

**Found by.** Model-run testing of earlier fixes, on real processes.

**How it showed.** A node restarted while its peer was paused. A client acknowledged a block and closed, and the node restarted
again. A key order and a standing order ran on with no client, and the acknowledgement was gone.

**Cause.** Requests wait in memory until the link has caught up.

**Fix.** When a client hangs up or asks for a `sync`, its waiting cancels and its acknowledgements of measured pairs are also written
to the order's record, if this disk has the order open. Both only grow, so the catch-up merges them like any other fact. The requests still wait, and are handled as before.

**What we did not use.** Logging the requests themselves. A backup could then bring one back for a later order of the same name.

**Left.** An acknowledgement of stored pairs can close a grant, and one on a restored disk may be of another past. Those stay in memory only.
So does all that is said of an order which this disk lacks.

**Cost.** One sync.

**Test.** tests/virtual/test_closing_during_catch_up.py.
