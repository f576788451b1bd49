# On an idle link, a failed order's last acknowledgement waited for seconds

**Found by.** Model-run testing of the clients.

**How it showed.** With no fault, a key order was cancelled, and one end saved its last pairs 0.3 s later. The other end's
`await_voids` gave up after 5 s, and `entlink receive` printed all the pairs as unconfirmed. So the ends kept different keys.

**Cause.** An acknowledgement that the lead does not wait for rides on the next datagram and the next sync. After an
order has failed, or its reader has left, there may be none for 10 s.

**Fix.** In those two cases the link sends and syncs what it has, at once.

**What failed.** Doing so for every order that had ended. A fulfilled stored order's last acknowledgement often comes after
its end, and means nothing by then. That cost a third sync for each order.

**Cost.** One sync and one round trip when a reader leaves, or acknowledges after a failure.

**Test.** tests/virtual/test_last_acknowledgements.py.
