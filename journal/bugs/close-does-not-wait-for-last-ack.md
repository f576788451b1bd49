# A client hung up before its node had its last acknowledgements

**Found by.** Model-run testing of earlier fixes, on real processes.

**How it showed.** A connection was down for 0.2 s, while the application saved a failed key order's 400 pairs and closed.
`close` returned at once. After the retention time the other end was told that they were void.

**Cause.** An `ack` has no answer, and is dropped while offline, for the next connection's `resume` to repeat. A closed client made
no next connection for that. An order that was let go had no `resume` at all, so a detached order or a closing receiver lost its
last `ack` or its cancel in the same way.

**Fix.** A new request, `sync`, is answered once the node's disk has all that came before it. A client asks it when it closes or
lets an order go, if it has pairs that could be voided or a cancel that no outcome will confirm. Until then it redials, and repeats them.
A repeated `ack` has the order's `opened`, so that it cannot erase a namesake's pairs.

**What we did not use.** A look-up shows only the node's memory, and says nothing while the link catches up.

**Left.** A node may be out of reach for all of the time that `close` has. It then sees exactly what it would if the application had died with those
pairs unsaved. To void them is wrong in the one case, and not to is wrong in the other, so it still voids them.

**Cost.** One sync and one round trip for such a `close` or `detach`. While its node is away, that `close` takes 0.9 s.

**Test.** tests/virtual/test_closing_waits.py. What is left is the expected failure in test_last_acknowledgements.py.
