# The first order after a fault was judged on stale figures

**Found by.** [An earlier fix](standing-orders-stall.md), which left it.

**How it showed.** With 54 standing orders, the first order after a restart was judged as if they took 0.41 of the link. They took 0.56.

**Cause.** One judgement works out at most 32 standing orders, and the others counted as if each had the link to itself.

**Fix.** The first order of an epoch takes turns in its node's line until all are worked out. No step is longer than before.

**Test.** The last test of tests/virtual/test_slow_steps.py.
