# A look-up did not know an order that the library had refused

**Found by.** A review of the manual's exceptions.

**How it showed.** It said `unknown`, with no refusal.

**Cause.** The node hears only how many such orders there were.

**Fix.** The client keeps its last 256, and answers for them. To send their names would cost the full node the work that holding back spares it.

**Cost.** None for an order that is sent.

**Test.** `test_a_look_up_knows_an_order_that_was_not_sent` in tests/client/test_tickets.py.
