# One sender filled a receiver's places

**Found by.** Model-run testing of the guards.

**How it showed.** It acknowledged none of its small orders, and a third of another sender's were refused as
`over_receiver_limit`.

**Cause.** An order counted against `max_open` until it ended, which waits for its requester.

**Fix.** It stops counting once the receiver has read all its pairs. A sender can still take places with orders that
have pairs to come, up to its places in the link's queue.

**Cost.** A receiver can have more than `max_open` orders that await only their outcomes.

**Test.** tests/virtual/test_room_for_others.py.

**Since then.** Once a sender with no place has been turned away, the receiver's last place is kept from senders that have one, until it has no orders left.
With `max_open=4`, a modest sender beside a flood rose from 3% to 96% of its orders. At a hub this works only among the links of one worker, and it does nothing for `max_open=1`.
Long orders that took every place first still keep them. Until a second sender comes, that run cannot be told from one with a lone sender, which may have all of `max_open`.
