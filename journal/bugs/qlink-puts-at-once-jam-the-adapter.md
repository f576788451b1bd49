# Too many `put`s at once jammed a qlink adapter

**Found by.** A test of the clients on real processes.

**How it showed.** After 260 `ReqReceive`s at once, every `put` raised `InvalidRequest`, even a `ReqStopReceive`.

**Cause.** A refused `put` restored an earlier set of purposes, which had other refused ones.

**Fix.** `put` checks the new set before it waits, and a later refusal undoes only its own purpose.

**Cost.** None.

**Test.** `test_puts_at_once_that_are_refused_leave_the_others_standing` in tests/client/test_qlink_troubles.py.
