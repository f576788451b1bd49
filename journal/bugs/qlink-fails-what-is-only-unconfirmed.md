# qlink told a receiver that a successful request had failed

**Found by.** A test of the clients on real processes.

**How it showed.** The requester succeeded, and its connection broke before its verdict. The receiver got all 100 pairs, and then `ResError(OTHER)`.

**Cause.** The adapter took every outcome but `fulfilled` for a failure.

**Fix.** `unconfirmed` and `unknown` give a `ResUnconfirmed`. Any `ResError` would be read as a failure, and no response at all as a success.

**Cost.** Applications meet a type that `qlink-interface` lacks.

**Test.** `test_an_outcome_that_is_not_known_is_called_neither_failure_nor_success` in tests/client/test_qlink_troubles.py.
