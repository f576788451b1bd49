# A second fall of a busy link was noticed late

**Found by.** Model-run testing of the link.

**How it showed.** It took 163 and 208 s.

**Cause.** A suspect link tested at 5% only from its savings, which the first spell had spent.

**Fix.** The budget is gone. A link tests at the rate that the promised time needs.

**Cost.** A busy link gives 5% of its attempts to tests for as long as it is noisy, which its stated chances do not
count.

**Test.** `test_each_fall_and_recovery_of_a_busy_link_is_noticed_in_time` in tests/virtual/test_vouching.py.
