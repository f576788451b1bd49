# A NetQASM role that deadlocked on its own lock or queue hung the run

**Found by.** A test on real processes.

**How it showed.** The run never ended, and gave no error.

**Cause.** Only waits on sockets, pairs and threads were watched.

**Fix.** The locks that the application's own files make are watched too, and with them its events, conditions and queues. Those of libraries are not, since anything may end a wait for them.

**Cost.** Those locks are written in Python.

**Test.** `test_a_deadlock_ends_though_a_role_waits_on_its_own_queue_or_lock` in tests/netqasm/test_unusual_applications.py.
