# A lead that lacked an order admitted its repeat

**Found by.** Model-run testing of an earlier fix.

**How it showed.** An emptied lead's peer could not read an order. Look-ups said `catching_up`, and yet a repeat of the
ID made a second order.

**Cause.** Only look-ups heeded [the gap](read-error-in-catch-up-skips.md).

**Fix.** A lead with a gap refuses orders as `catching_up`.

**Cost.** With one disk lost and the other unreadable, the link takes no orders until the entry can be read or has
expired.

**Test.** `test_a_lead_that_lacks_unreadable_orders_admits_no_repeat_of_them` in tests/virtual/test_disk_trouble.py.
