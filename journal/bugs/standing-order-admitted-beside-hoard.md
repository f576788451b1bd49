# A standing order was admitted beside a hoard

**Found by.** Model-run testing of admission.

**How it showed.** It was promised 0.94, and missed half of its periods.

**Cause.** A queued order's holds were charged once, though it renews them.

**Fix.** They are charged for as long as it runs.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
