# A standing order failed because its receiver hung

**Found by.** Model-run testing of the first fixes to the outcomes.

**How it showed.** It ended as `deadline` after its last period.

**Cause.** The lead did without only a receiver that had no connection.

**Fix.** A connected one gets half a second after the end, or half the time to the deadline.

**Cost.** None.

**Test.** `test_a_standing_order_runs_to_its_end_without_its_receiver` in tests/virtual/test_one_reader.py.
