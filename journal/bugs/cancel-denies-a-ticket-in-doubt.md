# A cancel denied an order that was in doubt

**Found by.** A test on real processes.

**How it showed.** `cancel` returned `NotFound`, and the order was then restored and billed. The receiver's cancel had no answer for up to a minute.

**Cause.** Cancels never asked whether a ticket is in doubt.

**Fix.** Its parties and the operator get `ok` at once, as for any order that has ended.

**Cost.** None.

**Test.** `test_a_cancel_of_a_ticket_in_doubt_is_done_at_once` in tests/virtual/test_doubts_are_orders.py.
