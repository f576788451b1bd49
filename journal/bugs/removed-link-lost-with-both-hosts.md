# A removed link's orders are unknown after both its nodes are taken over (a limit)

**Found by.** It was a known issue after the earlier fixes to moves and take-over.

**How it shows.** Look-ups say `unknown`, and the link's usage is `unavailable`.

**Why no fix is possible.** Take one run in which an order on that link was fulfilled, and one in which it was never placed. Once both
hosts are lost, everything that still runs is the same in both. Refusing the take-over would bring no record back, and would keep the nodes' other links down.

**What does hold.** Nothing erases the records. In the virtual cluster they came back at both ends when either node, both in turn, or both
at once moved back to their former disks. The manual has the operator make that move once a host is back.

**Test.** `test_a_removed_links_orders_come_back_with_either_of_its_former_disks` in tests/takeover/test_planned_moves.py.
