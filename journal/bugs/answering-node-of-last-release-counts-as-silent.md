# A 0.4.0 node cannot say whether it has taken a removal on

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** `app remove`, an export and `app add` lost the orders at running 0.4.0 nodes, although nothing had reloaded.

**Cause.** A report of 0.4.0 names no applications.

**Fix.** At first `app add` refused, and the exported removal still cancelled the orders. In [the present design](../application-generations.md) an export decides nothing, and `entlink reload` marks the removal in the host's folder, whichever release its nodes run.

**Test.** `test_an_export_alone_makes_no_removal_final_at_a_node_of_the_last_release` in tests/runtime/test_generations.py.
