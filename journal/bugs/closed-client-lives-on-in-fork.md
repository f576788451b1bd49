# A forked child kept a closed client alive

**Found by.** Model-run testing of the clients.

**How it showed.** A closed receiver went on accepting orders, which then failed.

**Cause.** The child inherited the socket.

**Fix.** A child's copies of client sockets are replaced as it is forked, and its copy of a blocking client is closed.

**Cost.** None.

**Test.** `test_a_forked_child_keeps_no_client_alive_and_cannot_use_one` in tests/client/test_lifetime.py.

**What else was tried.** A `shutdown` in `close` was ruled out: it does nothing for a parent that is killed.
