# The first of two overlapping `accept` calls timed out

**Found by.** Model-run testing of the clients.

**How it showed.** It raised `NodeUnreachable` on a healthy node.

**Cause.** The second call made the session forget the first one's question.

**Fix.** Both stay until they are answered, and are repeated in order.

**Cost.** None.

**Test.** `test_each_of_two_overlapping_accepts_has_its_answer` in tests/client/test_lifetime.py.
