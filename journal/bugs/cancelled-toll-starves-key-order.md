# Cancelled orders starved a key order

**Found by.** Model-run testing of the guards.

**How it showed.** It got 20 of 1,500 pairs.

**Cause.** Their tolls were credited at admission, and never taken back.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_lines.py.
