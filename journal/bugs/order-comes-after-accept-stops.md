# An order came in after `accept()` had stopped

**Found by.** Model-run testing of the clients.

**How it showed.** It was acknowledged, and nobody read it.

**Cause.** The `ok` overtook an `incoming` that was waiting for the disks.

**Fix.** The `ok` waits for those offers. After 3 s their orders are failed instead.

**Cost.** None.

**Test.** `test_no_order_comes_in_after_the_answer_to_an_accept_that_stops` in tests/virtual/test_one_reader.py.
