# A cancelled leg went on, and was fulfilled

**Found by.** An independent test of groups.

**How it showed.** `cancel` returned at once, and the leg was `fulfilled` 3 to 9 s later.

**Cause.** The node took an order with all its pairs for ended. Only the holder could still fail it, and nobody told the holder.

**Fix.** A cancelled leg cannot be chosen, and both clients are told to give up its set. The cancel is answered only once the leg has a failure or a verdict on both disks.

**Cost.** A cancel of such a leg is `busy` while its holder is paused or cut off.

**Test.** `test_a_leg_that_is_cancelled_while_its_set_waits_fails_at_once` in tests/virtual/test_group_delivery.py, and the search's `cancelled_leg_fulfilled`.
