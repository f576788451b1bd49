# `flush(block=False)` blocked

An independent test of the NetQASM runner posted `recv_keep`, and then told the requester to begin. The message was never sent, and the run stood still until its timeout.

**Cause.** The connection ignored `block`, and had no `block` method.

**Fix.** Posted subroutines run in order on a thread of the connection. Their errors end the run at once, since the role may be waiting for a callback that will never come.

**Test.** `test_a_flush_need_not_block` in tests/netqasm/test_sdk.py.
