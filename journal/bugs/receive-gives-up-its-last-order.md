# `receive --orders` gave its last order up if the node stalled

**Found by.** A test of the clients on real processes.

**How it showed.** The node did not hear the command for 5 s as its last order came. It exited with 2, and the order failed.

**Cause.** The `accept` that stops further orders raised `NodeUnreachable`, which closed the client under its readers.

**Fix.** The command reads on, as that `accept` stands and is repeated.

**Cost.** None.

**Test.** `test_receive_reads_on_if_its_node_does_not_answer_the_closing_accept` in tests/client/test_connectors.py.
