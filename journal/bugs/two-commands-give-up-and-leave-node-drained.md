# Two commands that gave up left a node drained

**Found by.** An independent test of the operator's commands.

**How it showed.** A `move` and a `restart` overlapped and timed out. The node refused every order afterwards.

**Cause.** The second took the first one's drain for an operator's.

**Fix.** Each connection has its own, as one of [three drains](../drains-of-commands.md).

**Test.** `test_each_drain_ends_by_itself` in tests/runtime/test_drains_of_commands.py.
