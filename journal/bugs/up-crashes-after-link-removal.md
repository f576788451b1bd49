# After a link's removal, `entlink up` could not start its nodes

**Found by.** Model-run testing of removals.

**How it showed.** Both nodes crashed at each start.

**Cause.** A new check of readiness went through all links, and looked each up among those that serve. It was written
beside [the change that keeps removed links](removal-leaves-sets-unvoided.md), and no test started a whole network
after a removal.

**Fix.** It goes through those that serve.

**Cost.** None.

**Test.** `test_a_network_starts_after_a_removal` in tests/runtime/test_removals.py.
