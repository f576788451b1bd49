# An export of an earlier network file ended a later node's orders

**Found by.** an independent test of the fixes to the network's files

**How it showed.** A file that lacked node c was exported once, and no host read it. After the next export, c's applications could reach none of their orders.

**Cause.** The export took a node's absence from the file for its removal.

**Fix.** An export looks only at the nodes that the file names. A node's applications end when an edit erases its secrets.

**Test.** The step "file without the node" of the property test in tests/runtime/test_generations.py.
