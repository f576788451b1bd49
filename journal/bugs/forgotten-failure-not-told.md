# A receiver never heard of a failure that the other end had forgotten

**Found by.** A seed search with removals that outlast the retention time.

**How it showed.** Its order was dropped in a catch-up, and its client waited for ever.

**Cause.** The lead had failed the order, which was not yet safe. So it was neither told as failed nor as unknown.

**Fix.** An order that is dropped with a failure tells its reader.

**Cost.** None.

**Test.** `test_a_receiver_is_told_of_a_failure_that_the_other_end_has_forgotten` in
tests/virtual/test_settling_removed_links.py.
