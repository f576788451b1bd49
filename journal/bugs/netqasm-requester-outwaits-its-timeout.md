# A requester waited past `--timeout`

An independent test of the NetQASM runner saw waits of over 2 s with a timeout of 0.2 s.

**Cause.** Every try had a deadline of the whole timeout, and of at least 10 s.

**Fix.** Each order gets only the time that is left of the wait for that pair.

**Test.** `test_a_requester_orders_no_pair_for_longer_than_its_timeout` in tests/netqasm/test_sdk.py.
