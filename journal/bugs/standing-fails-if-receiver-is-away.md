# A standing order failed because its receiver left early

**Found by.** Model-run testing of the clients.

**How it showed.** It ended as `deadline` with 46 of 50 periods served.

**Cause.** The lead sealed it only with both applications present, and every set acknowledged.

**Fix.** It needs only the requester. What an absent receiver has not reported is voided later.

**Cost.** The last voids can follow the outcome.

**Test.** `test_a_standing_order_runs_to_its_end_without_its_receiver` in tests/virtual/test_one_reader.py.
