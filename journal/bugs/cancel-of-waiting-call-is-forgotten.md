# A restart, or many cancels, undid the cancel of a waiting call

**Found by.** A test on the virtual cluster.

**How it showed.** Another client cancelled a call that waited. The node then restarted, or got 1,024 more cancels, before the call's next try. The order was placed and fulfilled.

**Cause.** The call lives in its client, but the cancel stayed in a bounded table in the node's memory, for up to 5 s until the next try, or for as long as the call stood in line.

**Fix.** The cancel goes to where the call is. A client with such calls says `watch_cancels` once for each connection and peer, and the node sends it `called_off` in the turn that answers the cancel. A client that connects later gets the cancels that it has missed. A look-up says `cancelled` once a `pong` shows that the client has heard.

A note on the node's disk would have needed a sync for each cancel, and would still have been bounded, and lost with the disk or in a move.

**Cost.** One line for each connection that waits under its own IDs, and one to each such connection of the application for every cancel by name. `entlink cancel` no longer waits up to 5 s for the next try.

**Test.** tests/virtual/test_cancels_on_the_way.py.
