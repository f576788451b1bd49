# A follower that missed an archiving lost an outcome or a void

A lead's retention time starts when it archives an order. If the follower misses that message and stays away for the retention time, the
catch-up only tells it to forget the order. That lost two things.

| Seed | What happened | Fix |
|---|---|---|
| `overdue --split` 4350008, `needless_unconfirmed` | The follower had the verdict on disk, and restarted during a cut before it had told its receiver. It then forgot the order, so the receiver heard `unconfirmed`. | An end keeps the outcome of an order that it is told to forget, as it does for an archived one. |
| `drains` 47736, `void_not_told` | The lead's application reported a set lost while only the follower's messages got through. The verdict became safe, so the lead archived the order, and the report expired with it. The other application kept four pairs that were void. | An order's last losses and its notes are watched like a verdict, and the lead archives the order only once both disks have them. |

The drain mattered only because it ended the session, whose channel would have repeated the report. A restart does the same.

A running measured order repeats its lost runs in every acknowledgement, so watching those would cost a sync for each. That is not needed, because the fact that ends the order follows them.

**Drains with removals.** Another 21 of 1,500 seeds failed when the draw first combined the two. The virtual cluster added a removed link again with the count of drains from before its removal,
and so lost the operator's reversal. Real network files keep the count.

**Test.** tests/virtual/test_last_words.py has a script for each row, which fails without its fix.
