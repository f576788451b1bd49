# A standing order that was read late stopped a key order

**Found by.** Model-run testing of what the audit lets pass.

**How it showed.** On a link with one qubit, a key order stood still for as long as another application's standing order ran.

**Cause.** A set may be handed over until half a period after its own. A reader that waited so long freed the qubit in
the next turn, which goes before all other orders and took it at once. The order's part of the link had been planned for a prompt reader.

**Fix.** The lead already hears of a set that overstays. If other orders wait, and the overstay takes half of the reserve, it closes the grant.
The next one leaves out one period. Planning anew would not do, as that goes back to the first delays when slow ones miss the share.

**Cost.** The late order loses that period, and each time needs a new grant and its syncs. With no other order open, nothing changes.

**Test.** tests/virtual/test_standing_orders.py.
