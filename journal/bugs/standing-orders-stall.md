# Many standing orders stalled the lead

**Found by.** Model-run testing of the guards.

**How it showed.** With 90 of them, an admission took 0.2 to 0.4 s, and cancelling all took 5 to 8 s.

**Cause.** Every change worked all of them out again, at over a millisecond each.

**Fix.** Removing, restoring or regranting one only marks the figures as stale, and each later order's judgement works out
at most 32 of them. Beside more than 8, a new one's trial takes one of them a turn, and its application pays for the time
as in slow-quote.md. After a fault, 16 are planned a turn, and the link takes no order until all are back.

**Cost.** At 96 an admission takes about 0.2 s in all. An application that places many in a row is sometimes refused
for `cpu`, with a retry after 1 s: 10 of 90 were, on a busy machine. An order that finds the figures stale takes the
lead 50 to 130 ms in one step. With over 32 standing orders, the first few orders after a fault are judged on figures that are partly stale.

**Test.** tests/virtual/test_slow_steps.py.

**What else was tried.** The first fix lowered the limit from 128 to 32, where an admission still took 50 ms in one step.
Rounding the inputs would let most reviews come from the cache, but the worst would be as slow as before. It was not tried.

An order that waited too long for its turn was told to retry after half its deadline, which for a standing one was hours.
