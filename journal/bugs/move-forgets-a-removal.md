# A moved node forgot a removal that only its folder knew

**Found by.** an independent test of the fixes to the network's files

**How it showed.** It was found in the code. A node was silent during the `app add` of a removed name, and later moved. The new application then had the former one's orders.

**Cause.** The removal's mark stayed in the former host's folder.

**Fix.** `entlink move` asks the nodes for their marks, and writes them into `generations.json`. The first attempt reported only the marks of applications that the node had. The property test showed that a node can move before it gets the namesake's export.

**Still open.** A `host` that is edited by hand moves a node without asking it. That case of the test is an expected failure.

**Test.** The step "move" of the property test, and `test_a_removal_that_only_the_host_knows_moves_with_its_node`, in tests/runtime/test_generations.py.
