# A crashed requester's set was never void

**Found by.** Model-run testing of the outcomes.

**How it showed.** The receiver kept four pairs that the other end never reported.

**Cause.** Only a client's `ack` reported a loss, and no new client could read a stored order.

**Fix.** A node notes as forsaken the stored pairs that no client is left to report, and the other end voids them. That
is at once if it never sent them, or the client let go or is known to be dead, and otherwise at the end of the retention time. A repeated ID
is given them as lost.

**Cost.** If such a client cannot be known to be dead, and has no successor, the void takes the retention time.

**Test.** `test_a_set_that_a_lost_requester_never_reported_is_void` in tests/virtual/test_one_reader.py.

**What else was considered.** Moving the cursor instead would drop the pairs' IDs, which a late client must still
report.

**What went wrong at first.** The seed search found false voids (mixed 5145 and 5531, standing 36 and 5258): two old
disks had lost acknowledgements. Of a doubted order, a node now voids only pairs that were made since it started.
Waiting only 30 s, and then 60 s, for a silent client voided pairs that a paused one had (turmoil 91000093).
A dead lifeline is not enough either, after a node's restart or for a standing order: a successor's cursor may show that
the pairs were used.
