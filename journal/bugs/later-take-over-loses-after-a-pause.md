# A later take-over loses after a pause

**Found by** an independent test of the latest fixes, on real processes. Release 0.4.0 does not have it.

**How it shows.** A take-over is confirmed. A client that is not `steady` connects 0.3 s later, and its own take-over waits for 2 s in a paused node. It gets no `holding`.

**Cause.** `ClientConnection.made_from` stretches the delay by 38% with no lower bound, and so dates the request before its own connection.

**Fix.** `made_from` stretches the delay no further back than `surely_made_after`: the making of the connection, and the pings that the client had answered. Drains had this bound already, and now share it.

**Test.** `test_a_take_over_beats_one_that_was_confirmed_before_its_client_connected` in tests/virtual/test_misdated_requests.py was a strict expected failure before the fix.
