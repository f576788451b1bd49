# Sets that a requester had used were voided

**Found by.** Model-run testing of the first fixes to the outcomes.

**How it showed.** She was killed with her node, and resumed from her cursor.

**Cause.** The node [voided what her dead client had not acknowledged](requester-crash-no-void.md), but its restart
had lost acknowledgements.

**Fix.** Pairs from before a restart, and those of a standing order, wait for a successor until the retention time is
up.

**Cost.** Those voids come later.

**Test.** `test_sets_that_a_crashed_requester_may_have_saved_are_not_void` in tests/virtual/test_one_reader.py.
