# The receiver's cancel ended as `handover_missed`

**Found by.** Model-run testing of the outcomes.

**How it showed.** The cancel cost a stored pair, and the holder heard of that first.

**Cause.** Only the cancelling node knew of the cancel.

**Fix.** The record notes a cancel before any loss that it causes, and the lines about a loss say so.

**Cost.** One more sync for a cancel at the follower.

**Test.** `test_the_receivers_cancel_ends_as_cancelled_although_it_costs_a_pair` in
tests/virtual/test_retry_or_repeat.py.
