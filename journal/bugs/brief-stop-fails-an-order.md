# A receiver's brief stop failed an order that it welcomed

**Found by.** The seed search: `mixed` 200156091.

**How it showed.** A measured order with 70 s to spare failed as `not_accepting` during a cut. Its receiver had stopped accepting for 43 ms.

**Cause.** The cut came after the order's acknowledgement, but before its receiver could be told of it. No order may arrive after the `ok` of an `accept` that drops its sender.
So the node waited 3 s for the order, and then cancelled it, without looking at what the client accepted by then.

**Fix.** The node cancels the order only if it is still unwelcome. That case is by design, and the audit now takes it for a cancellation, but only if the receiver
had never seen the order, and had stopped for 2 s while a fault held up the link's messages.

**Test.** tests/virtual/test_stopped_accepting.py.
