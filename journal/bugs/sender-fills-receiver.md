# One sender filled a receiver's places

**Found by.** Model-run testing of the guards.

**How it showed.** It acknowledged none of its small orders, and a third of another sender's were refused as
`over_receiver_limit`.

**Cause.** An order counted against `max_open` until it ended, which waits for its requester.

**Fix.** It stops counting once the receiver has read all its pairs. A sender can still take places with orders that
have pairs to come, up to its places in the link's queue.

**Cost.** A receiver can have more than `max_open` orders that await only their outcomes.

**Test.** tests/virtual/test_room_for_others.py.
