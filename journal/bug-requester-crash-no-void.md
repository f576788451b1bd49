# A crashed requester's set was never void

**Found by.** Model-run testing of the outcomes.

**How it showed.** The receiver kept four pairs that the other end never reported.

**Cause.** Only a client's `ack` reported a loss, and no new client could read a stored order.

**Fix.** A node notes as forsaken the stored pairs that no client is left to report, and the other end voids them. That
is at once if it never sent them, or the client let go or is known to be dead, and otherwise after 60 s. A repeated ID
is given them as lost.

**Cost.** A client that had the pairs, and is cut off for over 60 s before it can say so, causes a needless void.

**Test.** `test_a_set_that_a_lost_requester_never_reported_is_void` in tests/virtual/test_one_reader.py.

**What else was considered.** Moving the cursor instead would drop the pairs' IDs, which a late client must still
report.
