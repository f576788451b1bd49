# A flow's first chances were raised to the confidence

**Found by.** A review of the code.

**How it showed.** Applications whose messages took 0 to 3 ms ordered pairs that last 4 ms. Their first orders were told just 0.95, and 76% were fulfilled. Prompt applications were told 0.95 too, and all were fulfilled.

**Cause.** A blanket doubt lowered the chance of a flow's first four orders, but only as far as the confidence, or no flow could have begun. It hid that the best of several pings says nothing of how much they vary.

**Fix.** The doubt and its floor are gone. Until its first hand-over, an application's lag has a spread from the difference between its last two pings. That counts in full, and can refuse an order. Each refusal brings new pings.

**Cost.** Of the uneven applications' orders, 32 in 1,200 now get in, where 170 did, and those are still told too much. If messages take 0 to 1.5 ms, 68% of such orders get in, where 85% did, although all would be fulfilled.

**Test.** tests/virtual/test_doubtful_chances.py.
