# An undone removal failed an order as `history_lost`

**Found by.** Model-run testing of the operator's tools.

**How it showed.** One end restarted without the link, which was then added again. No disk had been touched.

**Cause.** That end recorded `unconfirmed` with no reason, for which the lead had only `history_lost`.

**Fix.** [A removed link stays the same link](removal-leaves-sets-unvoided.md). Each open order notes the removal,
and is cancelled with that reason.

**Cost.** None.

**Test.** `test_a_removal_that_is_undone_keeps_its_reason` in tests/virtual/test_settling_removed_links.py.
