# A timed measurement lost qubits that were within their hold

**Found by.** An independent test of the core, on real processes.

**How it showed.** One call on two pairs of different heralds gave no bit for the earlier. A call on 700 pairs with `after_ms` equal to `hold_ms` gave bits for only 200.

**Cause.** The node timed a whole request by its latest herald. The client sent each part only after the results of the last.

**Fix.** The node starts each pair's actions at that pair's own time, and joins the results. The client sends all the parts of a timed call at once. They share no qubit, so one that is refused as `busy` can be repeated without changing the order of any qubit's actions.

**Test.** The last test of tests/virtual/test_time_of_use.py, and `test_the_parts_of_a_timed_call_go_at_once_and_share_no_qubit` in tests/client/test_large_sets.py.
