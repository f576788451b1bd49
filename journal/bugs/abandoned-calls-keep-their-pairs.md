# Calls that timed out locked their application out

**Found by.** A test on real processes.

**How it showed.** If a timeout and the acknowledgement came in one turn, a measured order's pairs stayed on the node, and the receiver heard of no void. After 1,024 such calls, every order was refused as `too_many_orders`.

**Cause.** `Session.abandon` only cancelled the order, which still counted as being read.

**Fix.** It gives the pairs up at once if the library made up the ID. With the application's own ID they stay for a repeat, until the node needs their room.

**Cost.** None.

**Test.** `test_a_call_that_is_cancelled_as_its_answer_comes_does_not_keep_its_pairs` in tests/client/test_repeated_ids.py.
