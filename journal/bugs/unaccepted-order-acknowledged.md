# An order that nobody accepted was acknowledged

**Found by.** Model-run testing of the outcomes.

**How it showed.** After a power cut of all parts, an order for an absent receiver was acknowledged, with its pairs lost
and in doubt.

**Cause.** The receiver's refusal was only in memory, and any committed pair counted as proof of an acceptance.

**Fix.** Only a pair that was surely made counts. The requester's node refuses an order that it
has not acknowledged, and that is still unaccepted after 3 s.

**Cost.** None.

**Test.** `test_an_order_that_no_receiver_took_is_not_acknowledged_after_a_power_cut` in
tests/virtual/test_told_is_safe.py.

**What went wrong at first.** The receiver's node refused it. That failed acknowledged orders whose acceptance an old
disk had lost (turmoil 70000969).
