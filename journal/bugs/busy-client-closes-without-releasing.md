# A busy client's `close` left a long hold taken

**Found by.** Model-run testing of the clients.

**How it showed.** Four qubits stayed held after `close`, if 4,096 blocks had come after them.

**Cause.** The client remembered its last blocks, whether or not they had been freed.

**Fix.** It remembers qubits, and forgets those that are released, measured or past their hold.

**Cost.** Pair IDs are built at delivery for holds over 20 ms.

**Test.** `test_a_close_releases_a_long_hold_however_many_qubits_came_after_it` in tests/client/test_gone_qubits.py.
