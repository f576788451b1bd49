# `receive_group` returned decayed pairs

**Found by.** An independent test of groups.

**How it showed.** With no fault, 3 to 16% of the returned sets had a pair below the minimum. After a time-out, the next call returned sets of 0.57.

**Cause.** The library read the clock when it took the set from its own stream, and returned the set only after the verdict. The audit took that earlier instant for the delivery, and so saw nothing.

**Fix.** A set waits untaken, and is taken by the call that returns it. See [the design](../choosing-a-round.md). The first attempt left a receiver without an outcome if its herald came after the verdict (`groups` 439), because the node waited for an acknowledgement before it looked again.

**Cost.** It is in the design's file.

**Test.** `test_receivers_get_no_decayed_set_however_late_they_call` in tests/virtual/test_group_delivery.py, and the drill `groups-short`, which finds the bug in 0.4.0.
