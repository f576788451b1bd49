# A `resume` that timed out hid the order from `accept`

**Found by.** Model-run testing of the clients.

**How it showed.** The order stood still, though its receiver was accepting.

**Cause.** As in [cancelled-resume-strands-order](cancelled-resume-strands-order.md).

**Fix.** The client lets go with `offer_again`.

**Cost.** None.

**Test.** `test_a_receiver_that_gave_up_resuming_is_offered_the_order` in tests/virtual/test_one_reader.py.
