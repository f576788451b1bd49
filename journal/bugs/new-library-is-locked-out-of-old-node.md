# The library was locked out of a node of 0.4.0 without an error

**Found by.** an independent test of the clients

**How it showed.** After one `detach`, a node of 0.4.0 hung up on every new connection. Other orders failed, and each call raised `NodeUnreachable`.

**Cause.** The library knew an earlier node only by an unknown field in `hello`, and this release has added none. The node could not read `let_go`, which the library repeated on each connection.

**Fix.** An unknown field or type of request gives `ProtocolError` at any time. Refusing such a node at `hello` was ruled out, as the operator's commands must reach it until the upgrade.

**Test.** `test_a_node_that_does_not_know_a_later_request_runs_an_earlier_release` in tests/client/test_session.py.
