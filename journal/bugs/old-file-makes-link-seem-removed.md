# An old network file makes a link seem removed

**How it showed.** A node came back with a backup that had a link, and with a network file that lacked it. It told the holder of a later order
`history_lost`. With the right file, an heir fulfilled that order.

**Cause.** A link that only the disk knows counts as removed with its peer, and a removed link answered from its own disk. A disk and a file from a
time when the link really was removed do the same, once the link has been added again.

**Fix.** A holder's `resume` has the order's `opened`. If that is later than every stamp on the disk, the disk is old, and the answer waits for the peer.
Where the peer is gone for good, the holder now fails at its deadline, and not at once. Receivers and heirs are answered as before, since they
only say `unconfirmed`.

**A second way.** With its present disk, such a node failed the open orders by itself. If it lost that disk before it had met its peer, an heir could fulfil
one. With an old disk it also answered `ok` to a cancel.

**Its fix.** Only a removal that the file counts, and that is news to the disk, ends orders. Every order on that disk is then older than the removal. The disk notes
whether the link has been back since (`Removed.is_in_force`), which also exposes a file from the time of an earlier removal. Any other absent link is *missing*, and acts as one that is down.

| Option | Verdict |
|---|---|
| `reload` and `up` count a removal for a link that has left the file. | Rejected. They cannot tell a deletion from an old file either, and no manual has allowed deleting a link by hand. |
| A version number in the file, which each disk records. | Not built. The count of removals already is such a number for each link, and a link that was never removed needs no new entry on disk. |
| A missing link waits for ever. | Rejected. The files of 0.2.0 count no removals, so such a node would never again call an ID unknown. The wait ends after the retention time and the longest open order, when no heir can fulfil an order that the disk has. |

**A third way.** If neither the file nor the disk showed that the link might exist, a cancel by name got a plain `ok`, and a `resume` with no `opened` got `unknown`. The first
[now says which links it covers](../absent-orders.md#a-cancel-that-finds-nothing), and the second waits.

**Tests.** tests/virtual/test_absent_orders.py and test_missing_links.py. `Cluster.reload` used to drop a link without
counting a removal, which no command does. It now counts one.
