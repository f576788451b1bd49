# A repeated stored order had no voids

**Found by.** Model-run testing of the first fixes to the outcomes.

**How it showed.** Its pair was void, which only a look-up showed.

**Cause.** The repeat took only the state from the node's answer.

**Fix.** It takes the position and the voids too, and reads on for later ones if no other client does.

**Cost.** None.

**Test.** `test_a_repeat_of_a_stored_order_has_its_voids` in tests/client/test_successors.py.
