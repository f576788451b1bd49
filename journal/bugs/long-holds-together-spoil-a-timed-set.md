# Long holds together took the qubits of a set that waited for its start

**Found by.** The seed search, once it drew groups with long rounds (`groups` 21844 and 24961).

**How it showed.** On a link of four qubits, three legs of two pairs failed at a stated 0.999, with no fault.

**Cause.** A later order may be served while a timed set sleeps, if its qubits would not cost that set much. Each was judged alone, so holds of two qubits and of one both passed.

**Fix.** `is_spoilt_by` also judges the order beside the long holds that the set may already meet.

**Cost.** Such an order waits until the timed set is done.

**Test.** `test_long_holds_do_not_together_take_the_qubits_of_a_set_that_sleeps` in tests/virtual/test_groups.py.
