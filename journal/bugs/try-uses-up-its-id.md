# A waiting call used up its own ID

**Found by.** Tests on real processes.

**How it showed.** Of six waiting orders with their own IDs for a receiver with `max_open=1`, four ended as `id_in_use` within 0.3 s. So did one over `max_pairs`, and one that met a stalled disk.

**Cause.** The lead admitted a try, which the receiver's node then turned away, or the requester's node gave up. That left a record under the name.

**Fix.** The receiver's node keeps a place before the admission, and no node gives an admitted try up before its call does. The library's `_once_welcome` is gone. See [the design](../waiting.md#one-call-is-one-order).

**Cost.** A round trip for each try at the lead's node.

**Test.** tests/virtual/test_waiting_calls.py.
