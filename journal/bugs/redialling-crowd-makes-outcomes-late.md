# A crowd's redials made outcomes late

**Found by.** Model-run testing of the clients.

**How it showed.** With 500 blocking clients in a process and their node dead, 14 to 17 of 20 outcomes came after the
deadline, by up to 0.5 s.

**Cause.** Each client dialled and read its credential every 100 ms, which took all of the interpreter's time.

**Fix.** A process's redials of one node are 2 ms apart. 2,000 clients now use a third of a core while their node is
down, and all are back 4.7 s after its start. Over TLS they took 32 s, and 36 s to connect one by one. A bare handshake
takes 3.3 ms at the node on that machine, and strangers get only [a share of its time](many-blocking-clients.md).

**Cost.** Past 50 clients, each redials less often: once a second among 500.

**Test.** `test_a_crowd_redials_a_dead_node_in_turn` in tests/client/test_lifetime.py.
