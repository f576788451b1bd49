# Open: after two restores, a holder that has detached is not asked for its verdict

**Found by.** Model-run testing of [an earlier fix](restored-order-runs-beside-its-holder.md).

**How it showed.** The order had been fulfilled. It said `running` until its deadline, and then `unconfirmed`.

**Cause.** The client repeats its `let_go` on each connection, even for an order with an outcome. The node then has no holder to ask.

**Why it stays.** No fix was tried. Nothing false is said.

**Test.** checks/open_bugs/detached-holder-is-not-asked.py.
