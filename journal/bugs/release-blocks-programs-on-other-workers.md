# Programs waited for a paused worker that they did not need

**Found by** an independent test of hubs in 0.4.0.

**How it showed.** A client had once released a half on a worker's link. While that worker was paused, its programs on other links hung.

**Cause.** A program must not overtake a rotation of its halves. The switchboard so waited for every lane that had been sent any request about qubits, and kept all programs in one queue.

**Fix.** `ProgramLine` has a program wait only for the lanes of the halves that it moves, and for earlier programs that name its qubits. That is the rule of a node of one process.

**Test.** `test_a_program_waits_only_for_the_workers_of_its_own_qubits` in tests/virtual/test_stalled_workers.py.
