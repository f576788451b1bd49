# A date past 2116 killed a link for good

**Found by.** model-run testing of what entlink assumes of its surroundings

**How it showed.** A station that once started in 2165 never served again.

**Cause.** The link's clock started past the value that means never, and was saved.

**Fix.** A date past 2101 counts as unknown, and a saved state from past the end is dropped.

**Cost.** None.

**Test.** `test_a_links_clock_starts_from_no_date_past_the_end_of_time` in tests/runtime/test_containment.py.
