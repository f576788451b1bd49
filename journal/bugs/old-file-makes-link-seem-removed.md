# Partly mended: an old network file makes a link seem removed

**How it showed.** A node came back with a backup that had a link, and with a network file that lacked it. It told the holder of a later order
`history_lost`. With the right file, an heir fulfilled that order.

**Cause.** A link that only the disk knows counts as removed with its peer, and a removed link answered from its own disk. A disk and a file from a
time when the link really was removed do the same, once the link has been added again.

**Fix.** A holder's `resume` has the order's `opened`. If that is later than every stamp on the disk, the disk is old, and the answer waits for the peer.
Where the peer is gone for good, the holder now fails at its deadline, and not at once. Receivers and heirs are answered as before, since they
only say `unconfirmed`.

**Still open.** With its present disk, such a node fails the open orders by itself. If it loses that disk before it has met its peer, an heir can fulfil
one. The node could leave the orders of a link alone until their deadlines, if its file counts no removal. But the files of 0.2.0 count none, and
neither does one from which a link was deleted by hand, so those removals would stop failing their orders. A client that sends no `opened` is not protected either.

**Tests.** tests/virtual/test_absent_orders.py, and an expected failure in tests/virtual/test_open_absences.py.
