# A 0.4.0 node cannot say whether it has taken a removal on

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** `app remove`, an export and `app add` lost the orders at running 0.4.0 nodes, although nothing had reloaded.

**Cause.** A report of 0.4.0 names no applications.

**Fix.** This is open. `app add` now [refuses](edit-before-restart-blocks-revocation.md), but the exported removal still cancels the orders at the restart. Keeping the generation would give a namesake the outcomes if the node had reloaded.

**Test.** `test_an_export_alone_makes_no_removal_final_at_a_node_of_the_last_release` in tests/runtime/test_generations.py is an expected failure.
