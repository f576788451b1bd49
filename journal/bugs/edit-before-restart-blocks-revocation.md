# An `app add` before the upgrade's restart blocked every reload

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** Without etcd, running 0.4.0 parts could not read the file after an `app add`, so a revoked token lived on.

**Cause.** Only the versions in etcd left the generations out.

**Fix.** Before `app add` gives a file its first generation, it asks the nodes, and refuses if one answers as 0.4.0. That costs one round of questions, or 2 s if a node is silent. Generation 0 was ruled out, as it would [give a namesake the former outcomes](namesake-added-before-upgrade-reads-outcomes.md). The original script demands that `app add` succeeds, so its successor allows the refusal and keeps the verdict. A node that is silent is missed, and so is a links file that adds a node with applications.

**Test.** `test_no_file_gets_generations_that_a_running_node_cannot_read` in tests/runtime/test_generations.py.
