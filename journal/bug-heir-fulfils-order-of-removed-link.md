# A new client fulfilled an order that a removal had failed

**Found by.** Model-run testing of removals.

**How it showed.** The requester's end failed it alone, and then lost its disk. The other end had sealed it meanwhile.

**Cause.** A node speaks for a lost holder whose order is complete. [The first
fix](bug-lost-disk-fulfils-order-of-removed-link.md) covered only a seal at the requester's end.

**Fix.** For an order that was open at a removal, it says `unconfirmed`.

**Cost.** That is said too of one that was complete before the removal, and whose holder is lost.

**Test.** `test_no_heir_fulfils_an_order_that_a_lost_disk_had_failed` in tests/virtual/test_settling_removed_links.py.
