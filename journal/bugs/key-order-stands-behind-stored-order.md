# A key order stood still behind a stored order

**Found by.** Model-run testing of admission.

**How it showed.** It had 12 pairs after 26 s, and newcomers were then asked for the debt.

**Cause.** An order that was already running paid no toll to a later booking.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_lines.py.
