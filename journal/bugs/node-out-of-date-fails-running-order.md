# A node that was out of date failed an order that was then fulfilled

**Found by.** Model-run testing of old disks and moved nodes.

**How it showed.** A node came back from an image that was older than one of its links. It told a holder `unknown`, and `recorded` for the
holder's `failed`. With the present files it caught up, and a repeat of the ID was fulfilled. A node that thawed after another process had
taken its place did the same, and also answered `ok` to a cancel.

**Cause.** A node took an order's absence from its own disk for proof.

**Fix.** Such answers wait for [the peer's fresh word](../absent-orders.md).

**Cost.** A round trip for each such answer, and none while the peer is down.

**Test.** tests/virtual/test_absent_orders.py.
