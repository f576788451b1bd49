# One refusal took a receiver's place for hours

**Found by.** An independent test of sharing.

**How it showed.** A stranger was refused once by a receiver with `max_open=2`. A sender with a long key order could then never use the second place.

**Cause.** [The last place](sender-fills-receiver.md) stayed reserved until the receiver had no orders.

**Fix.** It is reserved until 5 s after a sender with no place last asked for it.

**Cost.** Beside a flood, a sender that orders less often than that is refused at first, and gets in when it retries.

**Test.** `test_that_place_is_not_kept_for_a_sender_that_has_gone` in tests/virtual/test_room_for_others.py.
