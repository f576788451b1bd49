# A `post_routine` that measured inside a condition failed its role

**Found by.** A test on real processes.

**How it showed.** On NV hardware, or with `max_tries`, the role said that an address was not allocated.

**Cause.** The SDK cannot know whether the branch has run, so it moved or freed a qubit that was gone.

**Fix.** The subroutine now asks, as it runs, whether the qubit is held, and skips those steps otherwise.

**Cost.** Two more instructions for each.

**Test.** tests/netqasm/test_open_conditions.py.
