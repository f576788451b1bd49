# A clock that was ahead let two windows have the same time

**Found by.** A test on real processes.

**How it showed.** With the lead's clock two hours ahead, a window from now was granted over one that seemed to be over. With the clock put right, they had 120% of the link, and a restart ended one for good.

**Cause.** A window was judged only from the lead's present time, but held from its own start.

**Fix.** A window whose start has passed stores when it was granted, and holds from then.

**Cost.** Windows have one more stored field. If the clock then goes back, such a window opens later, as any other does.

**Test.** tests/virtual/test_planning.py.
