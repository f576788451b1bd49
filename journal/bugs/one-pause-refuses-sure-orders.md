# One pause of a reader had sure orders refused

**Found by.** A test on real processes.

**How it showed.** An application read three open orders late, once. Its idle link then refused one pair in 60 s, for 0.7 s at a confidence of 0.99 and for 2.2 s at 0.999.

**Cause.** The debt counted three failures of one cause as a risk of over 1% for every later order.

**Fix.** A debt counts only once failures have recurred. The first ones are kept, and count then. An application whose own debt is full no longer raises its machine's risk or slows its pace.

**Cost.** An application that is often late has one more round of orders told too much.

**Test.** `test_one_pause_gets_no_later_order_refused` in tests/virtual/test_failure_debts.py.
