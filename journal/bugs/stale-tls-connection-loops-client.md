# One late handshake made a client reconnect for ever

**Found by.** Model-run testing of the clients.

**How it showed.** After a TLS dial timed out just as it succeeded, the client lost ten connections a second.

**Cause.** One protocol object served every socket, so an old socket's end disowned the new one.

**Fix.** Each socket has a `_Line` of its own. The dialler drops it before it opens another, and a dropped one reaches
nothing.

**Cost.** None.

**Test.** `test_the_end_of_an_earlier_socket_leaves_the_present_one_alone` in tests/client/test_lifetime.py.
