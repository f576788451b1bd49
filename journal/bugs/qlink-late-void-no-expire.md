# A void after the outcome gave no `EXPIRE`

**Found by.** Model-run testing of the clients.

**How it showed.** A pair that the other end lost after the deadline stood as good.

**Cause.** The adapter took the outcome as the last news.

**Fix.** `await_voids` waits until the other end has reported on every pair that this one has read. The adapter gives
the failure at once, and then expires what was lost or is still unconfirmed.

**Cost.** If the other end is silent for `timeout_s`, pairs that it may yet take are expired at this end alone.

**Test.** `test_the_adapter_expires_a_pair_whose_loss_follows_the_failure` in tests/client/test_connectors.py.
