# One failed fork ended every part

**Found by.** model-run testing of what entlink assumes of its surroundings

**How it showed.** `up` exited when a restart could not fork.

**Cause.** The error left the launcher's loop.

**Fix.** Any `OSError` of a start counts as that part's death, with its back-off.

**Cost.** None.

**Test.** `test_a_start_that_cannot_fork_is_tried_again` in tests/runtime/test_containment.py.
