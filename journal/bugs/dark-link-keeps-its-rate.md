# A dark link went on showing its rate

**Found by.** Reading the code, in model-run testing. The virtual cluster then showed it.

**How it showed.** After 35 s in the dark, `status` and the metrics had 418 pairs a second.

**Cause.** The rate is measured from attempts, and a dark link is given no orders to attempt for.

**Fix.** The lead reports 0 while the link is dark.

**Cost.** None.

**Test.** `test_a_dark_link_shows_no_rate_until_it_is_lit` in tests/virtual/test_true_counts.py.

**A lead that came with it.** Waits were said to read 7 ms too long. With holds of 0, 5 and 50 ms, from either end of a virtual
link, they agreed with the client's own to a microsecond. A verdict may wait for its release, but carries the time at which it was made.
