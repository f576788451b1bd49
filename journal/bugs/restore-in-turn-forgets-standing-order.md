# Open: restoring two running ends in turn forgets a standing order

**Found by.** Model-run testing of the operator's tools.

**How it showed.** Both ends lost their disks, started empty, and were restored while they ran. A standing order that both backups had
became `unknown`, and `resume` raised. Restored while stopped, it is `unconfirmed`.

**Cause.** `is_worth_keeping` drops an order with an open grant or no pairs, as a running end could not say what it had handed over of that grant.

**Why it stays.** No fix was tried. The order ends either way, and has no saved outcomes to lose.

**Test.** checks/open_bugs/restore-in-turn-forgets-standing-order.py.
