# An old order's object cancelled the next order of its ID

**Found by.** An independent test of the core, on real processes.

**How it showed.** `look_up(old)` said `running` for a failed order, and `cancel(old)` cancelled its namesake.

**Cause.** `look_up`, `cancel` and `await_voids` kept only the object's name.

**Fix.** They use its peer and `opened` too. A status of another order counts as `unknown`, which is what the node would say if the ID had not been used again.

**Test.** tests/client/test_namesakes.py.
