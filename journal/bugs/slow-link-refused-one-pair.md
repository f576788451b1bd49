# A slow idle link refused a single pair

**Found by.** A test on real processes, with the figures of a published link.

**How it showed.** On a link of one pair in 50 s, an order for one pair within 75 s was refused for good, at any confidence.

**Cause.** A flow may pass 56% of a link only as a loan, and a loan lasted 30 s on every link. On this one even a single pair outlasts that, so every order was a lasting one.

**Fix.** A loan lasts 30 s or as long as 30 pairs take, whichever is longer.

**Cost.** On a link of under one pair a second, newcomers can keep the reserve for longer.

**Test.** `test_a_slow_idle_link_admits_one_pair` in tests/virtual/test_calendar_of_windows.py.
