# A restart with new workers counted as a crash

**Found by.** an independent test of the operator's tools

**How it showed.** Four changes of a hub's workers fired `NodeKeepsRestarting`.

**Cause.** Each process looked for the mark of a clean stop under its own ledger's name, and new workers have new ledgers.

**Fix.** The node takes the marks of its former ledgers once, as it starts, and tells every worker (runtime/parts/starts.py).

**Test.** tests/monitor/test_short_outages.py.
