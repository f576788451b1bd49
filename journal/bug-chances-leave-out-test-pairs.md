# Chances left out the attempts that test pairs take

**Found by.** Model-run testing of the core.

**How it showed.** On a noisy link, half of the tightest measured orders failed.

**Cause.** The policy planned with every attempt.

**Fix.** It leaves 5% to test pairs on a noisy link, and up to that much on a link that is calibrated below 0.9. The
station reports any larger share while it takes one.

**Cost.** Such links admit up to 5% less. An order that is open when a larger share begins was not told of it.

**Test.** tests/virtual/test_true_chances.py.
