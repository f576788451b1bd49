# An interrupted `restart --all` restarted a node anyway

**Found by.** A test on real processes.

**How it showed.** After Ctrl-C the command hung until the node had drained and restarted.

**Cause.** The restarts ran in threads, which no signal reaches.

**Fix.** The main thread tells them of the interrupt, and waits only until each has withdrawn its wish.

**Cost.** None.

**Test.** `test_an_interrupt_calls_off_what_a_restart_of_all_has_begun` in tests/runtime/test_draining.py.
