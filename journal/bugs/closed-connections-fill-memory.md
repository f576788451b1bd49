# Closed connections stayed in memory whole

**Found by** an independent stress test of 0.4.0.

**How it showed.** While a neighbour was down, 5,000 clients each sent a large `accept`, a `verdict` and part of a line, and hung up. The node grew by 1,250 MB.

**Cause.** A last word, like a remembered `operate` or program, refers to its connection. That kept its `accept`, its patterns and its unfinished line, which no limit counted.

**Fix.** `ClientConnection.close` empties a connection as the node forgets it, whatever still refers to it.

**Test.** tests/node/test_closed_connections.py.
