# A stalled reader blocked the link

**Found by.** Model-run testing of the guards.

**How it showed.** Every order of another application was refused while no pair was made.

**Cause.** A stored order that waited for its acknowledgement stayed in the forecast, and grew too late to be passed.

**Fix.** After 250 ms and four round trips it loses its place. It comes back where it harms nobody.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
