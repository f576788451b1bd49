# Qubits that were called gone during a removal were still held when the link was back

**Found by.** Model-run testing of the operator's tools.

**How it showed.** On a removed link `measure` gave `None`. Once the link was back, those qubits were taken for the rest of their
hold, and a second `measure` gave bits.

**Cause.** The node answered `None` and freed nothing. It did the same for operations that were under way at the removal.

**Fix.** Both now release the qubits that they name. That alone was not enough: the lead went on refusing orders as `overloaded`,
as a follower dropped its `Freed` while the ends were out of step. It now keeps those, and sends them in the next epoch.

**Cost.** A rotation on a removed link loses its qubit too, as it could not be done.

**Test.** `test_qubits_that_were_called_gone_are_free` in tests/virtual/test_links_added_again.py.
