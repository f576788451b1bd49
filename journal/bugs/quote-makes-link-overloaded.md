# A refused quote made a link `overloaded`

**Found by.** Trying a lead from model-run testing of the monitoring.

**How it showed.** The state says that an order was refused, and none had been.

**Cause.** The lead's answers to quotes and to orders take one path.

**Fix.** Those to quotes are left out.

**Cost.** None.

**Test.** `test_a_refused_quote_does_not_make_a_link_overloaded` in tests/virtual/test_counters.py.
