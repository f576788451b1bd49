# A receiver was told `unconfirmed` while the holder lived on a removed node

**Found by.** Review of the audit, which excused it. Without its excuses, 17 of 1,500 seeds of `--draw removal` failed.

**How it showed.** A node was removed just after its client had an order fulfilled, and was added again ten seconds later. The
receiver had been told `unconfirmed`. If the holder's node lost its disk meanwhile, look-ups said so for good.

**Cause.** The receiver's end gave that verdict as soon as the other node had left. When they met, the lead filed the order
with it, and the holder was never asked.

**Fix.** It waits for the retention time, for which the other node keeps the verdict. An order that cannot have been fulfilled
still fails at once. The audit no longer excuses `unconfirmed` for a removed node, nor does the search's check that holders are heard.

**Cost.** If the node never returns, the receiver of an order that may have been fulfilled waits for the retention time, an hour
by default. That is a sealed order, or one that was open when the receiver's node restarted and that nothing shows to be short.

**What the audit still allows.** An end that loses its disk while its peer is out of the network has no copy to catch up from.
That is a loss of both disks, and it calls their orders unknown. It was 8 of the 17 seeds. The allowance now covers only the end
that was left, and the fault's record names that end. Making it wait too would stop its look-ups and `open_orders` for an hour
after each node that was down while a dead neighbour was removed.

**What failed.** The wait first counted its opening round of housekeeping in full, and so could end 2 s early. Two of
1,500 fresh seeds showed it.

**Test.** The first two in tests/virtual/test_last_words_of_removed_links.py, and
`test_a_receiver_waits_only_the_retention_time_for_a_node_that_has_left`.

**Since then.** The wait [ends soon after the deadline](../overdue-orders.md), and the audit allows that for a node that is gone for 14 s.
