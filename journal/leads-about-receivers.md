# Seven leads about receivers

**Found by** model-run reading and testing. One has been mended. Unless a row says otherwise, its test is in tests/virtual/test_replaced_receivers_and_old_disks.py.

| Lead | What was found |
|---|---|
| A later receiver yields to the one that it replaced | True in 29 of 200 random cases, if both disks went back to before the take-over and the earlier client reconnected first. The later one is told, both get the outcome, and the application gets every pair. We built a fix that gave the seat to a receiver of which the disks had never heard, and undid it. Such a client can also be the earlier one, if only a lost disk knew it, and the node sees the same in both runs. That holds only for today's protocol, as both clients could say when they got the seat. This was not built, so it is a known issue, with an expected failure. |
| `receive --orders 1` lets a second order be acknowledged and fail | True. It now accepts no more orders at once than it will read in all (tests/client/test_examples.py). With a larger number, an order that comes just as the last one does can still fail, as at any receiver's exit. |
| A left-over order uses up its place | That is intended: the command prints that order's unsaved pairs, and would never exit if it did not count it. |
| A `receive` that is stopped after its last acknowledgement prints no outcome | A node offers a new client only the orders that have pairs left for it. A look-up gives the outcome, so no promise is broken. |
| A replaced receiver has no outcome after two old disks | Not seen in 200 random cases, which varied the disks' ages, the kind of order, pauses and the holder's death. |
| A sole receiver is told `in_doubt` | [One cause of that](bugs/late-first-reader-causes-doubt.md) has been mended, and `test_a_void_is_sure_if_the_receiver_only_ever_had_one_client` passes. No other was looked for. The function that was suspected is gone. |
| A dead application's unsaved pairs are not voided after both nodes restart | No longer true. They are voided, in doubt. |
