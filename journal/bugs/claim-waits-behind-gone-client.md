# A `resume` waited behind that of a client which had hung up

**Found by.** The test suite: `test_a_client_that_skips_nothing_need_not_wait_for_that`, once other changes had shifted its timing.

**How it showed.** The answer came only when the peer was back, although it needed no peer.

**Cause.** A node decides one `resume` of an order at a time. One that came just before the first client's hang-up stayed in line.

**Fix.** A hang-up moves the line on.

**Cost.** None.

**Test.** tests/virtual/test_claims_in_line.py.
