# A removed application's order ran on

**Found by.** an independent test of upgrades and edits

**How it showed.** The link had yet to catch up when the application was removed and added again. Its standing order then kept its
part of the link.

**Cause.** Only the present list of applications said who was removed.

**Fix.** An order is cancelled if its generation is lower than that of the present application.

**Test.** `test_their_orders_are_cancelled_although_the_link_had_yet_to_catch_up` in tests/virtual/test_removed_applications.py.
