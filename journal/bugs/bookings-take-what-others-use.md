# Bookings took the time that a running application was using

**Found by.** A test of the promised quarter, to the letter.

**How it showed.** Four flows booked all that they could for an hour, which is 99.6% of the link. An application that had been ordering
a ninth of it then got 8% of its orders. So did one that came afterwards.

**Cause.** Each flow may book three quarters of what is left of the reserve. Only bookings counted as having any of it.

**Fix.** What light flows ask for without booking is not left, up to half of the reserve. The running application now gets all its orders.

**Cost.** Beside such traffic and a booking of three quarters, a second flow can book as little as 9% of the link, where it had 19%.

**Not fixed: the flow that comes last.** No rule can give every newcomer a quarter. Let one flow book 74% for three hours, which leaves the reserve.
A second is then a newcomer, and books eight key orders of 2.3% from its quarter. Both are ordinary, and neither can be evicted. So a third finds
7.5%, whatever it was promised. One of the three must be refused, and nothing tells the link that the third will come.

**What failed.** We kept half of the reserve from all bookings of over a minute. The last flow then got 96% of its orders, but by that limit the second has room
for only four key orders. Stopping the first flow at 56% would keep a whole quarter, and refuse a booking that the manual allows.
Keeping the whole reserve from all bookings was tried later. The last flow's sensing orders rose from 68% to 98%. But one booking then got a newcomer's key order for 7% of the link refused, which breaks the same promise.
An operator who expects many such flows can raise `reserve`.

**Test.** tests/virtual/test_room_for_others.py. The last flow's is an expected failure in tests/virtual/test_excuses.py.

**Since then.** The reserve is [only lent](../lending-the-reserve.md). The last flow now has its quarter, unless a single order has over 56% of the link.
