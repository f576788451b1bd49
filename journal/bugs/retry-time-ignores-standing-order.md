# A retry time ignored a standing order

**Found by.** Model-run testing of admission.

**How it showed.** A key order was told to retry in 52 ms, for an hour.

**Cause.** Only the ends of bookings were looked at.

**Fix.** One function gives the soonest end of both kinds.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
