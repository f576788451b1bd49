# A cancelled order with no holder ran to its deadline

**Found by.** A review of the documents' exceptions against the five promises.

**How it showed.** Both nodes had restarted together. Look-ups said `running`, and at last `unconfirmed`.

**Cause.** Both disks might have been old and have lost a fulfilment, and only a holder's return could rule that out.

**Fix.** Three more witnesses can. The station counts the pairs that it has measured for each order, and tells a lead that
restarts. A standing order whose last period has yet to start cannot have been fulfilled. Nor can one whose only receiving
client comes back without all its pairs. [What is left](../limits-of-outcomes.md) has none of them.

**Cost.** A message to the lead in each of the station's sessions, and a number in each measured order's record.

**Test.** `test_a_cancel_ends_an_order_that_has_no_holder_after_both_nodes_restart` in tests/virtual/test_unconfirmed.py. The
test after it shows that an order which was fulfilled is not failed.
