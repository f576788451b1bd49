# A busy link stayed noisy long after it was mended

**Found by.** Model-run testing of the link.

**How it showed.** It took 95 s.

**Cause.** Its savings were spent, so it tested one pair a second.

**Fix.** The budget is gone, and tests that suggest a recovery are followed by a sample of 15%.

**Cost.** None.

**Test.** `test_each_fall_and_recovery_of_a_busy_link_is_noticed_in_time` in tests/virtual/test_vouching.py.

**What else was tried.** At 5% alone, one recovery in the test's six took over 30 s. Less evidence for a recovery was
ruled out, as a false one delivers poor pairs.
The script then failed once, with samples of 7.5 s, which date a recovery too coarsely. With 3 s, 200 seeded runs took
12 s at the median, 28 s at the 99th percentile and 33 s at worst. So about one recovery in a hundred on a link that is
never idle still takes over the audit's 30 s.
