# A clock that was ahead let two windows have the same time

**Found by.** A test on real processes.

**How it showed.** With the lead's clock two hours ahead, a window from now was granted over one that seemed to be over. With the clock put right, they had 120% of the link, and a restart ended one for good.

**Cause.** A window was judged only from the lead's present time, but held from its own start.

**Fix.** A window whose start has passed holds only from the end of the last window that seems to be over and overlaps it. A first fix had it hold from the moment of its grant. That kept a window closed for two hours on a link that had no other, once the clock was right again.

**Cost.** Windows have one more stored field. If the clock then goes back, such a window opens after the other, even if both would fit.

**Test.** tests/virtual/test_planning.py.
