# An error in a large operation dropped its earlier results

**Found by.** Reading the code, in model-run testing of the clients.

**How it showed.** A call on over 200 qubits raised `NodeBusy` for its second part. The first part's bits were gone, and
repeating the call rotated those qubits twice.

**Cause.** Each part was a question of its own, and any error ended the call.

**Fix.** A later part waits while the node is busy. Any error has the earlier parts' results in `results`.

**Cost.** None.

**Test.** `test_trouble_in_a_later_part_loses_no_result_and_repeats_no_action` in tests/client/test_large_sets.py.
