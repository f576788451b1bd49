# A connected holder forgot its verdict

**Found by.** Model-run testing of the outcomes.

**How it showed.** After 300 more orders and two old disks, its own look-up said `unconfirmed`.

**Cause.** A client remembered 256 finished orders.

**Fix.** It keeps a small record of each for the retention time, up to 16,384, and answers from that when the nodes
bring the order back.

**Cost.** Up to about 7 MB in a busy client.

**Test.** `test_clients_remember_an_order_that_two_old_disks_bring_back_much_later` in
tests/virtual/test_told_is_safe.py.
