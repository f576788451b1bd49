# A JSON hub that followed 0.4.0's manual got no group

**Found by.** An independent test of the [choice of rounds](../choosing-a-round.md).

**How it showed.** Its legs were admitted with chances near 1, but sensors in `receive_group` got nothing.

**Cause.** Such a hub acknowledges each set at once, and sends no `choose`.

**Fix.** A holder's `ack` of a whole set that was not chosen counts as its `choose`. Its sensors so get the set of every round that their own link completes, and more of those are void. Refusing such hubs would have stopped those whose sensors use `receive_keep`, which worked.

**Test.** `test_a_holder_that_takes_its_set_at_once_has_chosen_the_round` in tests/virtual/test_group_delivery.py.
