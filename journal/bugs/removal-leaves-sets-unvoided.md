# A removal left pairs unvoided, and voided good ones

**Found by.** The seed search, and model-run testing of the operator's tools.

**How it showed.** A receiver kept dozens of pairs that the requester never got, with no void. 37 of 200 seeds of
`--draw removal` failed: false voids, voids never told, needless `unconfirmed`, and holders with no outcome.

**Cause.** A removed link was served by a second, partial copy of the logic, with no readers, no grants and no peer.

**Fix.** That copy is gone. A removed link is the same object without hardware, and cancels its orders. Its nodes keep a
channel under a new secret, so the old one is still revoked. An end that cannot reach the other [goes on
alone](../../docs/recovery.md#removing-a-link).

**Cost.** About 1% more bytecodes an order, so two budgets rose by 300 and 500.
One idle channel for each removed link whose nodes both stay, and one idle link in memory for each former
neighbour. With a silent peer, orders fail after 1.1 s. A node that has left the network can report nothing, so pairs
that only one end got at that moment are not voided unless it returns.

**Test.** `test_sets_that_one_end_missed_are_void_though_the_link_never_returns` in
tests/virtual/test_settling_removed_links.py, and `test_no_removal_breaks_a_promise`.

**Tried.** Going alone first made an unsafe seal safe, so a holder was told `complete` while the other end had abandoned
the order. A requester's end now abandons such an order too. Dropping held qubits at the removal reset them within their
hold. Forgetting every order of the peer's that an end lacked made a client take its own new order for another's; now
only those that it has let expire are forgotten. Reporting the rest of an open grant as lost was rejected: its
acknowledgement would close the grant differently at the two ends.

**What cannot be fixed.** A node is removed, and never speaks again, just after a herald. In one run its application
took the pair and the acknowledgement was lost. In another it was too late. The other end sees the same in both, so a
void would be false in the first, and silence misses one in the second. It stays silent.
