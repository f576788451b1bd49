# A quote remembered an old flood

**Found by.** Model-run testing of admission.

**How it showed.** An idle link quoted `over_share` for an order that it then admitted.

**Cause.** Only orders brought the shares up to date.

**Fix.** Quotes do too.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
