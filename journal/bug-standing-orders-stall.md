# Many standing orders stalled the lead

**Found by.** Model-run testing of the guards.

**How it showed.** With 90 of them, an admission took 0.2 to 0.4 s, and cancelling all took 5 to 8 s.

**Cause.** Every change worked all of them out again, at over a millisecond each.

**Fix.** Removing, restoring or regranting one only marks the figures as stale, and the next judgement works them out
once. A link takes 32 standing orders, and 24 of one application, which pays for the time as in bug-slow-quote.md.

**Cost.** The limit was 128. At the new one an admission still takes the lead about 50 ms in one step.

**Test.** tests/virtual/test_slow_steps.py.

**What else was tried.** Rounding the inputs would let most reviews come from the cache, but the worst would be as slow
as before. It was not tried.
