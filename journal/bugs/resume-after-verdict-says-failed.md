# A holder that detached and resumed a fulfilled order was told `failed`

**Found by.** Model-run testing of the fixes to the clients.

**How it showed.** It read a key order to `fulfilled`, detached it and resumed it at once. It then waited until the deadline, and heard
`failed: deadline`.

**Cause.** `resume` waits until the client's own verdict is recorded, but made an exception of a detached order. So the new claim
overtook the recording, was answered `running`, and had nothing more to hear.

**Fix.** The exception is gone.

**Cost.** Such a `resume` waits for both disks, and so times out while the peer is down.

**Test.** `test_a_detached_order_is_not_resumed_before_its_verdict_is_recorded` in tests/client/test_sure_outcomes.py.
