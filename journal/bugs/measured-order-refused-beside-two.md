# A measured order was refused beside two small ones

**Found by.** Model-run testing of admission.

**How it showed.** 6.5 s of work within 14 s was given a chance of 0.

**Cause.** It was queued behind a long stored order, and could pay no toll.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_workloads.py, with 1,900 pairs, and 2,500 with no reserve.
