# A link calibrated at 0.8 noticed a fall late

**Found by.** Model-run testing of the link.

**How it showed.** It took 342 s.

**Cause.** Its test pairs are worth less, so it spent its savings while it was healthy.

**Fix.** The budget is gone: see second-fall-noticed-late.md.

**Cost.** Such a link gives 1.3% of its attempts to tests while it is busy, up from 0.5%.

**Test.** `test_a_busy_link_of_a_poorer_calibration_notices_in_time` in tests/virtual/test_vouching.py.
