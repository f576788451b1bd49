# A restart dropped the last set of a standing order

**Found by** model-run testing of the operator's commands.

**How it showed.** `restart`, run just after an order's last set, restarted the node at once. Both ends lost their qubits.

**Cause.** A drain waited only a period for the qubits of standing orders, and took the period from the running orders.
An order ends with its last set, so the wait was 0.

**Fix.** Qubits get the shorter wait only while their order still runs (`Hold.recurs`), at either end. A last set counts
like stored pairs. If the order ends between two of the command's questions, the command goes on waiting.

**Cost.** A drain can take as long as the last set's hold.

**Test.** `test_the_last_set_of_a_standing_order_counts_like_stored_pairs` in `tests/virtual/test_far_holds.py`.
