# Chances left out the attempts that test pairs take

**Found by.** Model-run testing of the core.

**How it showed.** On a noisy link, half of the tightest measured orders failed.

**Cause.** The policy planned with every attempt.

**Fix.** It leaves 15% to test pairs on a noisy link, and up to 5% on one that is calibrated below 0.9. The station
reports any larger share while it takes one. Leaving only 5% on a noisy link was not enough: the share jumps to 15%
whenever the link seems to recover, which failed about one order in twenty.

**Cost.** Such links admit that much less.

**Test.** tests/virtual/test_true_chances.py.
