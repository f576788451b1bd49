# One of two roles at a node never got its pairs

An independent test of the NetQASM runner placed two receivers at one node. One of them waited until its timeout.

**Cause.** Both clients accepted the same prefix of IDs, so the node offered every order to one of them.

**Fix.** An order's ID names its receiving role, and each role accepts only its own.

**Test.** `test_two_roles_at_one_node_each_get_their_own_pairs` in tests/netqasm/test_sdk.py.
