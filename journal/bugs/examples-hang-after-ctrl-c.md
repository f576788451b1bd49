# An example hung when it was run again after Ctrl-C

**Found by.** Model-run testing of the clients.

**How it showed.** The second run read the first run's order.

**Cause.** The first order was left running, and the receiver took whatever came first.

**Fix.** The examples cancel on the way out, and match the incoming order by name. chsh.py says so if it has too few
pairs.

**Cost.** None.

**Test.** `test_an_example_runs_again_after_it_was_interrupted` in tests/client/test_connectors.py.
