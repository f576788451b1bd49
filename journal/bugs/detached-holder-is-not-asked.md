# After two restores, a holder that had detached was not asked for its verdict

**Found by.** Model-run testing of [an earlier fix](restored-order-runs-beside-its-holder.md).

**How it showed.** The order had been fulfilled. It said `running` until its deadline, and then `unconfirmed`.

**Cause.** The client repeats its `let_go` on each connection, even for an order with an outcome. The node then has no holder to ask.

**Fix.** A client repeats no `let_go` for an order that it has decided.

**Test.** The last in tests/virtual/test_overdue_orders.py.
