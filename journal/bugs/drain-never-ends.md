# `restart` never got past its drain, and left it on

**Found by.** model-run testing of the operator's tools

**How it showed.** With overlapping standing orders, or an overdue order whose lead was down, it timed out and the node
refused everything.

**Cause.** It waited for qubits that draining does not stop, and for orders that only the absent lead could end.

**Fix.** A node reports the stored orders that a restart would fail, and which qubits are standing orders'. For those
the command waits one period for a gap, and then goes on. A command that fails before the node has stopped ends its
drain. A plain `drain` that times out stays on, and says so.

**Cost.** If standing sets leave no gap, the restart resets the ones that are held.

**Test.** The first two tests in tests/runtime/test_draining.py.
