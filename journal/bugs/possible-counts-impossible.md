# A report called impossible orders possible

**Found by.** Model-run testing of the monitoring.

**How it showed.** Half the orders needed more qubits than the link had, and "50% of possible orders" were fulfilled.

**Cause.** "Possible" meant only that the application was not named `hopeless`.

**Fix.** The text says what is counted.

**Cost.** None.

**Test.** `test_impossible_orders_are_not_called_possible` in tests/bench/test_one_story.py.

**What else was tried.** Leaving out what the link refused as hopeless was ruled out, as refusing would then raise the
figure.
