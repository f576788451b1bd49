# With a small reserve, one later order starved a key order

**Found by.** Model-run testing of the operator's tools.

**How it showed.** With `reserve` at 0.1 or 0, a key order of 6 s failed beside one order of 0.9 s.

**Cause.** A new booking was taken to be 1 s ahead, which only the reserve could make up.

**Fix.** A line starts with nothing, and its slack is no more than the order can spare. See
short-holds-starve-key-order.md.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
