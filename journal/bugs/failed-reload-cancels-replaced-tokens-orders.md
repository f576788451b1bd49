# A reload that reached no process made a removal final

**Found by.** an independent test of the fixes to the network's files

**How it showed.** `reload` failed in a first folder from which nothing ran. The application that was then added again lost its orders.

**Cause.** A reload marked the removals of every node that the folder could run, and the first folder could run all.

**Fix.** A reload marks nothing unless a process runs from the folder. In the first folder it marks only the running nodes, and those of a running `entlink up`. Marking every node that had ever run there was ruled out, as that includes nodes which have moved away.

**Test.** The step "failed reload" of the property test, and `test_a_reload_in_the_first_folder_leaves_other_hosts_nodes_alone`, in tests/runtime/test_generations.py.
