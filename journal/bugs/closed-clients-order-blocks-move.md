# An order that its client had left blocked every drained move

**Found by.** An independent test of the fixes to moves.

**How it showed.** A program left its loop early and closed its client. `move` refused for its unsaved outcomes, even with `--force`. Only `--now` was left, which drains no other order either.

**Cause.** A move had begun to wait for the outcomes of ended orders, and an application need never come back for those.

**Fix.** A node reports how many of its unsaved outcomes belong to ended orders. If only those are left after the timeout, `move` says so, and with `--force` it gives them up and counts them. It does not name their orders.
Leaving out all cancelled orders would bring back the loss that the wait prevents, since an application can cancel an order and resume it to save the rest.

**Cost.** A plain move still refuses, and a forced one first waits for its whole timeout. Such outcomes still hold up the return after a take-over until they expire.

**Test.** `test_force_gives_up_the_unsaved_outcomes_of_ended_orders_only` in tests/runtime/test_moves.py.
