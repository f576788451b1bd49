# A second restart in a peer's outage lost a closed client's cancel and acknowledgement

**Found by.** Model-run testing of earlier fixes, on real processes.

**How it showed.** A node restarted while its peer was paused. A client acknowledged a block and closed, and the node restarted
again. A key order and a standing order ran on with no client, and the acknowledgement was gone.

**Cause.** Requests wait in memory until the link has caught up.

**Fix.** When a client hangs up or asks for a `sync`, its waiting cancels and its acknowledgements of measured pairs are also written
to the order's record, if this disk has the order open. Both only grow, so the catch-up merges them like any other fact. The requests still wait, and are handled as before.

**The second fix.** That left out verdicts, acknowledgements of stored pairs, and all that is said of an order which the disk lacks. We had rejected logging the requests themselves, since a backup
could bring one back for a later order of the same name. They are now logged with the order's opening stamp, which rules that out, and a start puts them back in line.
A request is still not logged if neither its client nor the disk knows that stamp, which means that the order was never acknowledged to that client.

**Cost.** One sync.

**Test.** tests/virtual/test_closing_during_catch_up.py.
