# A holder that had let go and read on was not waited for

**Found by:** model-run testing of an operator's work.

**How it showed:** A client detached a key order, resumed it after its end, and was paused across its node's restart.
Its pairs were voided, and it then had them as good.

**Cause:** Nobody takes an ended order over, so it stayed released, and its own holder was never noted as a successor.

**Fix:** Whoever reads on in a released order is noted as its successor. `Order.is_left` says that nobody has.

**Cost:** One more note for such an order. If that client lets go again and is out of reach, it is waited for while it
lives, like any successor.

**Test:** `test_a_holder_that_let_go_and_reads_the_rest_is_waited_for` in tests/virtual/test_successors.py.
