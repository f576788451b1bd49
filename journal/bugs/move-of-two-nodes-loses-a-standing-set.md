# A move of two nodes cost a standing set its qubits

**Found by.** An independent test of moves, on real processes.

**How it showed.** A set began at one node while `move` waited for a qubit that was held at the other. The set was then measured as `None`.

**Cause.** The command waited for each node in turn, so the first node's gap between two sets had passed when the second was ready. The pause then waited only 1 s for another.

**Fix.** Each wait watches all the nodes at once, as it does the links of one node. It looks for a gap only when nothing else is left at any of them. That also holds after a wait for a slow application.

**What was not built.** Moving the nodes one after another would reuse the single move. But a command could then fail half done, and without etcd each node would stay paused while all later ones drain.
Pausing standing orders would close the gap for good. Without etcd they would then miss every period until the export.

**Cost.** A node whose application saves slowly stays paused during that wait for a gap, which can take a period.

**What remains** is as for one node. A set loses its qubits if the standing orders have no common gap, or if it [begins during the last pause](move-pauses-for-a-standing-orders-period.md) and is held for over a second more.

**Test.** `test_a_set_that_begins_during_the_wait_for_another_node_keeps_its_qubits` in tests/takeover/test_pauses.py. On real processes with etcd, the set gave `None` before the fix, and its bit after it.
What remains is an expected failure in that file.
