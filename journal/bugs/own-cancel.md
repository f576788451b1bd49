# A holder's `client.cancel` ended as `handover_missed`

**Found by.** Model-run testing of the outcomes.

**How it showed.** For two orders in three, with no fault.

**Cause.** Cancelling by name did not mark the order as cancelling.

**Fix.** It goes through `Session.cancel` if this client holds the order.

**Cost.** None.

**Test.** `test_a_holders_cancel_by_name_is_its_own` in tests/client/test_successors.py.
