# A receiver in a loop repeated its first bit

**Found by.** An independent test of the clients and connectors, on real processes.

**How it showed.** Both roles measured 24 pairs in `conn.loop`. The receiver got 24 copies of the first bit. With kept pairs it failed.

**Cause.** Only the requester's array of results was cleared when a request ran again, so the receiver's second round did not wait.

**Fix.** Both ends clear it.

**Test.** `test_a_receiver_in_a_loop_gets_each_rounds_pair` in tests/netqasm/test_futures_and_rounds.py.
