# A long-lived warm memory hid a fall in the rate

**Found by.** Model-run testing of the link.

**How it showed.** 4 s after the rate had halved, an order was admitted at 0.985 and failed.

**Cause.** The memory could stay full for 30 fillings, and so hardly attempted.

**Fix.** It keeps its pairs for at most 3 fillings, or 300 ms if that is longer.

**Cost.** A set that needs its pairs kept for longer than that starts from an empty memory.

**Test.** `test_a_long_lived_warm_memory_leaves_attempts_enough_to_show_half_the_rate` in
tests/virtual/test_vouching.py.
