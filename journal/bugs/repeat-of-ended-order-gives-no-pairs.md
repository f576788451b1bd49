# A repeat of a failed key order gave none of its unread pairs

**Found by.** Model-run testing of the first fixes to the outcomes.

**How it showed.** Its first client had detached it after its end, and stayed connected.

**Cause.** Only an open order was let go, and a repeat that found a reader gave just the outcome.

**Fix.** An ended order is let go too. While another client has unread pairs, a repeat raises `HeldElsewhere`.

**Cost.** None.

**Test.** `test_a_repeat_gets_the_unread_pairs_of_an_order_that_was_detached_after_its_end` in
tests/client/test_successors.py.
