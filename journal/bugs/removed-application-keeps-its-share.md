# A removed application's orders kept their part of a link

**Found by.** Reading the code, and then the virtual cluster.

**How it showed.** After `app remove`, its two standing orders or one key order still had others refused, until
deadlines of up to 7 days.

**Cause.** An order waits for its clients to come back, and nothing noticed that none could.

**Fix.** Housekeeping cancels the running orders of an application that the node no longer has.

**Cost.** An application that is removed, and added again more than 2 s later, has lost its orders. `rotate` replaces a
token without that.

**Test.** `test_their_orders_give_up_their_part_of_the_link` in tests/virtual/test_removed_applications.py.
