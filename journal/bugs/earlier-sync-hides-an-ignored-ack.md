# `close` called a dropped acknowledgement recorded

**Found by** an independent test of acknowledgements, on real processes.

**How it showed.** A node ignored a client's `ack`, as another client read the order. The client then detached another order and closed. `close` returned nothing to hand in.

**Cause.** A node names a link that has dropped something in only its next answer to `sync`. The `detach` had sent that `sync`, and an open client threw the name away.

**Fix.** The client remembers those links, and says its acknowledgements there again when it lets an order go or closes.

**What failed.** Repeating them only in `close` missed open orders, which the client has let go by then.

**Test.** `test_it_repeats_what_a_link_had_dropped_before_an_earlier_sync` in tests/client/test_unrecorded.py.
