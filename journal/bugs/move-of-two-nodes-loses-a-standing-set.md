# A move of two nodes costs a standing set its qubits (open)

An independent test of moves found this, twice, on real processes.

The first node's gap between two sets seems to pass while `move` waits for the second node. The pause then waits only 1 s for another gap, so the next set is measured as `None`.

No fix has been tried, and no test shows it yet.
