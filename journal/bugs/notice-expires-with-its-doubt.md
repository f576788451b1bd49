# A receiver that was away for the retention time never got the notice of a book

**Found by.** A reading of the code, after a like bug.

**How it showed.** The requester could have a pair of which the receiver was never told.

**Cause.** A doubt was dropped after the retention time, noted or not.

**Fix.** An old doubt is only cleared, and stays until its receiver has noted it or is removed. At most 6,144 stay on a link.

**Cost.** None.

**Test.** `test_the_notice_waits_for_its_receiver_beyond_the_retention_time` in tests/virtual/test_doubts_are_orders.py.
