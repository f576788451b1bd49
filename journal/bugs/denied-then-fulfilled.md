# A denied client said `failed`, and the order was fulfilled

**Found by.** Model-run testing of the outcomes.

**How it showed.** Its credential had been rotated away, and a new client repeated the ID.

**Cause.** As in [closed-then-fulfilled](closed-then-fulfilled.md).

**Fix.** A denied client detaches its resumable orders, and reading them raises `Denied`.

**Cost.** None.

**Test.** `test_a_client_that_is_denied_leaves_it_running` in tests/client/test_sure_outcomes.py.
