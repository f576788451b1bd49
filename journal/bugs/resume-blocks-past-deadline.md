# `resume` waited past the order's deadline

**Found by.** Model-run testing of the outcomes.

**How it showed.** The peer was down, and `timeout_s` was longer than the time left.

**Cause.** Only `timeout_s` limited the call.

**Fix.** So does the cursor's deadline. The call raises `NodeUnreachable`, as a client that holds nothing has no outcome
to give.

**Cost.** None.

**Test.** `test_a_resumption_ends_by_the_orders_deadline` in tests/client/test_successors.py.
