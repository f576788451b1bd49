# An order that old disks had lost came back, and ran with no reader

**Found by.** The seed search, `standing` 52002717.

**How it showed.** Both nodes restarted with disks from before a standing order, and told its receiver `unknown`. The receiving
application heard `unconfirmed`, and stopped reading. Both nodes then restarted with later disks, which had the order, and a new holder took it
over. The receiver's client kept the seat and reported all 17 sets lost, and the order ended `fulfilled`. A measured order stood still instead.

**Cause.** A receiver's client reminded the nodes only of the orders that it had heard fail. The nodes already stop an order that comes back
beside a peer that has lost it. Here neither disk knew of the loss, and the client was its only witness.

**Fix.** The client now recalls an order that ended as `history_lost` in the same way as a failure. The nodes then stop the order as `history_lost`.

**Test.** tests/virtual/test_forgotten_then_revived.py.

**What else was considered.** The client could offer the order to its application a second time. But a running holder is told
`failed` by the same `unknown`, so an order that went on could contradict that outcome.

**A wrong lead.** `--shrink` reduced the seed to another case of the same kind of failure, in which the nodes rightly stop the order.
Only the full trace showed this bug.
