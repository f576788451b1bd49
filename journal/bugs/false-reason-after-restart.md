# False reasons were believed after a restart

**Found by.** Model-run testing of the guards.

**How it showed.** `deadline` with an hour left, and `link_down` with pairs delivered.

**Cause.** The checks rested on fields that a restart resets.

**Fix.** They rest on the record: its `submitted`, its deadline and its pairs.

**Cost.** None.

**Test.** `test_a_restart_does_not_make_a_node_believe_a_false_reason` in tests/virtual/test_told_is_safe.py.
