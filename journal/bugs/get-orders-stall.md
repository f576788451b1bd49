# One read of `get_orders` stalled a node for seconds

**Found by.** Model-run testing of the guards.

**How it showed.** With 1,000 open orders, 8 KiB of `get_orders` on each of 4 connections stalled the node for 7 to 11
s, and grew it by 800 MB.

**Cause.** As in tls-handshakes-stall.md. Every line of a read was answered before any answer was written, and so
before any limit on output applied.

**Fix.** The listener hands over one line at a time, and keeps the rest of a read for the party's next turn.

**Cost.** An application whose requests take over two thirds of a node's time, or less if each is slow, waits for its
own answers.

**Test.** tests/runtime/test_turns.py.
