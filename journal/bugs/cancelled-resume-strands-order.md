# A cancelled `resume` left an order with no reader

**Found by.** Model-run testing of the clients.

**How it showed.** The node made that client the holder, and a repeat raised `HeldElsewhere`.

**Cause.** The call was given up in the client only.

**Fix.** It [lets the order go](detached-order-still-served.md), also if the take-over is already on its way to the
lead.

**Cost.** None.

**Test.** `test_a_resumption_that_was_given_up_leaves_the_order_free` in tests/virtual/test_one_reader.py.
