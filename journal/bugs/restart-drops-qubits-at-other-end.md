# `restart` destroyed qubits that the other end held

**Found by.** Model-run testing of the operator's tools.

**How it showed.** One application had measured its halves, so its node drained at once. The other's went 0.6 s into a
hold of 10 s.

**Cause.** A drain counted only the node's own qubits, but its restart makes the peer drop every half.

**Fix.** A draining node asks each peer what it holds, and the drain waits for that too.

**Cost.** One more message between the ends, only in a drain. A peer that is silent is not waited for.

**Test.** `test_a_drain_waits_for_qubits_that_only_the_other_end_holds` in tests/runtime/test_draining.py.

**What else was considered.** Waiting out every hold in full needs no message, but would add up to a minute to each
restart.
