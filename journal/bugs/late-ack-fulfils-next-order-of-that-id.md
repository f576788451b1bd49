# A late acknowledgement fulfilled the next order of its ID

**Found by.** An independent test of the core, on real processes.

**How it showed.** A receiver saved an order's last block after that order had expired and its ID had been used again. The new order was `fulfilled` and its 100 results were erased, although the application had seen none.

**Cause.** An ordinary `ack` named the order, but left out `opened`. So did `cancel` and `let_go`, and a client repeats the latter on every connection.

**Fix.** All three carry `opened`, and the node's one check of it no longer exempts `let_go`. Each `ack` grows by about 22 bytes.

**Test.** tests/client/test_namesakes.py. The seed search lacks this step, since its applications save a block long before its order can expire.
