# Orders with no confidence starved a key order

**Found by.** Model-run testing of the guards.

**How it showed.** It got 100 of 1,500 pairs.

**Cause.** A measured order could pay no toll, and was kept out only by a chance of 0.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_lines.py.
