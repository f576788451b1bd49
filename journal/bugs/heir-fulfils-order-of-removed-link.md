# A new client fulfilled an order that a removal had failed

**Found by.** Model-run testing of removals.

**How it showed.** The requester's end failed it alone, and then lost its disk. The other end had sealed it meanwhile.

**Cause.** A node speaks for a lost holder whose order is complete. [The first
fix](lost-disk-fulfils-order-of-removed-link.md) covered only a seal at the requester's end.

**Fix.** For an order that was open at a removal, only the process that saw the removal does so.

**Cost.** After a restart, such an order with a lost holder is `unconfirmed` at its deadline, even if it was complete.

**Test.** `test_no_heir_fulfils_an_order_that_a_lost_disk_had_failed` in tests/virtual/test_settling_removed_links.py.

**Tried.** Saying `unconfirmed` at once for all of them. The seed search showed that it came before the deadline, and needlessly.
