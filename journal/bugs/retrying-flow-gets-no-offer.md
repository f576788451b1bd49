# A flow that retried got no counter-offer

**Found by.** The control of key-order-stands-behind-stored-order.

**How it showed.** Beside a key order of half the link, 5,000 stored pairs in 100 s were refused as `reserve`, with no
offer.

**Cause.** The refusal is right: with the reserve, the three need more than the link has. But the retries made the flow
one that is over its share, and such a flow got no offers.

**Fix.** It gets them five times a second, unless it has to rest. Its retry time covers that rest. An offer for the
reserve first tries a deadline that fits beside the bookings.

**Cost.** A flood's other refusals still have none, which keeps them cheap.

**Test.** tests/virtual/test_room_for_others.py.
