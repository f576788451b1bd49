# A broken catch-up left an earlier history's orders at one end

**Found by.** The seed search (`waits`, seed 1200010029, with workers).

**How it showed.** Both ends got old disks, and one later got back the disk that had a fulfilled order. Its peer lost power during the catch-up. A look-up there said `unknown` for good.

**Cause.** The returning end had already taken its peer's marks, so in the next catch-up nothing showed that it had orders of another history.

**Fix.** An end notes on its disk that it owes its whole archive, until the peer says `Merged`.

**Cost.** Two log entries for each such catch-up.

**Test.** `test_both_ends_get_an_order_of_a_returning_disk_though_its_catch_up_breaks_off` in tests/virtual/test_witnesses_of_old_disks.py.
