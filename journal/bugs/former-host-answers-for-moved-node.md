# A node's former host answered for it

**Found by.** model-run testing of the operator's tools, after the first fixes

**How it showed.** After a move, `stop` and `backup` there succeeded on what was left behind, and `reload` made a
certificate that the node did not have.

**Cause.** Leftover files were taken as proof that a node is this machine's.

**Fix.** `export` marks a folder with its host. Such a folder answers only for the nodes that are placed there, or still
run there.

**Cost.** None. The first folder has no mark, so if a host runs from that one, remove a moved node's disk from it.

**Test.** `test_a_nodes_former_host_does_not_answer_for_it` in tests/runtime/test_revocation.py.
