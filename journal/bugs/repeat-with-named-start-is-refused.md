# A standing order with a named start could not be repeated

**Found by.** An independent test of the core, on real processes.

**How it showed.** The very same `create_standing` call was refused as `id_in_use` after a restart.

**Cause.** The time until the start differs in each repeat, and so does the deadline that includes it. The client allowed for that only in a set.

**Fix.** It moves the earlier order's terms to the new start, for either kind, and then compares them.

**Test.** `test_a_standing_order_with_a_named_start_can_be_repeated` in tests/client/test_groups.py.
