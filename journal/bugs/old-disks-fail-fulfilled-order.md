# Old disks told a receiver `failed` of a fulfilled order

**Found by.** Tests on the virtual cluster, beside the [same bug after `restore`](backups-fail-fulfilled-order.md).

**How it showed.** A receiver slept while another client finished a key order. Its node's disk then went back without `restore`. With
the other disk old too and the holder gone, or alone on a removed link, the node told the first receiver `failed`.

**Cause.** The only receiver that the disk named came back short, and that counted as proof. An old disk does not name a later one.

**Fix.** A receiver's word never proves a failure. It is noted apart, as `disputed`, and serves only to turn a holder's `fulfilled`
into `unconfirmed`. The holder, the station's count and a standing order's timetable still prove one.

**Cost.** Both fall on plain restarts, which a node cannot tell from old disks. We first left the bug open for that reason, but a
false answer is worse than a late or an open one.

- After both nodes and the station restart, an order whose holder never returns is `unconfirmed`, where it was `failed`.
- If a receiver's node restarts beside a dead neighbour and their link is removed, its open key orders say `running` until that
  neighbour is back, or has been out of the network for the retention time.

**What failed.** Ignoring the receiver altogether let a [lying requester](false-fulfilled-after-restart.md) through again.

**Test.** tests/virtual/test_replaced_receivers_and_old_disks.py, and `test_an_old_disk_fails_no_order_that_another_receiver_finished`
in tests/virtual/test_last_words_of_removed_links.py.
