# An order that was never acknowledged came back `unconfirmed`

**Found by** the independent check 8.7, in its drill `rollbacks` with the seed 94301.

**How it showed.** An order reached only the lead's disk, which was lost as both ends restarted. Its holder said `failed`, was told `recorded`, and left. The disk came back later, and look-ups said `catching_up` and then `unconfirmed`.

**Cause.** A node answered `recorded` for an order that both ends lacked, and stored nothing. The returning order looked like one that two old disks had lost.

**Fix.** Both ends keep such a failure, tell each other in every session, and give it to the order if a catch-up brings that back. A link keeps 256, and the application that has the most loses its oldest. Each goes once an order of its epoch has expired.

**Not chosen.** The station's count proves nothing once the station has restarted, or if [a retry may have been admitted](first-admission-returns.md).

**Cost.** Such a verdict takes one sync at each end. There is one new kind of log entry.

**Test.** `test_a_verdict_on_an_order_that_both_ends_lack_counts_when_a_disk_brings_it_back` in tests/virtual/test_absent_orders.py.
