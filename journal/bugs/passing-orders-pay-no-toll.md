# Orders that passed another paid a key order nothing

**Found by.** Model-run testing of admission.

**How it showed.** It failed with 1,800 of 2,800 pairs.

**Cause.** A toll counted as paid at admission, so the orders that then went first owed none.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_lines.py.
