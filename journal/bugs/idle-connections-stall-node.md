# Idle connections and unread orders stalled a node

**Found by.** Model-run testing of the clients.

**How it showed.** With 1,200 connections and 250 orders of one application, the node stopped for up to 0.6 s every 2 s.

**Cause.** Each housekeeping, and each `accept` of any application, asked every connection about every order that had no
reader.

**Fix.** An order that no connection accepts is not looked at again until an `accept` matches it. An `accept` looks only at
its own orders. Other searches stop after 512 connections of an application, and go on 20 ms later.

**Cost.** With so many connections, an order can wait some seconds for its next reader.

**Test.** tests/virtual/test_idle_connections.py.
