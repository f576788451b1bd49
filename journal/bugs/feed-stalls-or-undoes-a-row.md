# A feed stalled at a full disk, or undid an outcome

**Found by.** Tests on real processes.

**How it showed.** A feed stayed with a recorder that could not write, and got nothing more. After a backup was restored, a feed's last word on a fulfilled order was `unconfirmed`.

**Cause.** A store answered a feed whatever its state. A restore also added an open copy of an order whose finished row had been pruned, and the store then called it lapsed.

**Fix.** A store that takes no records, or is filling, refuses a feed, which turns to the twin. Before a store answers a cursor that is not from its own past, it fetches all that the nodes and the twin have. A copy from a twin or a backup is left out if it is behind what the pruned sums hold.

**Cost.** A feed without `--follow` fails while no store can write.

**Test.** tests/runtime/test_recorder.py and tests/records/test_going_back.py.
