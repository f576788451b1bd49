# Workers that asked at once all gave up a receiver's last place

**Found by.** The independent check, in its rule 7.3.

**How it showed.** Orders reached several workers at the same instant. More were refused as `over_receiver_limit` than `max_open` required.

**Cause.** Each worker reserved a place, and then counted every other reservation against itself. A lead also reserved one for an order that it went on to refuse, and so did `get_receiver`.

**Fix.** A reservation now has a ticket, as in Lamport's bakery, and counts only against later tickets. A worker reserves only when it is about to give an order to a receiver.

**Wrong guess.** A fixed priority among workers seemed enough. But a low worker would ignore the reservation of a high one that has already seen room, and both would take the last place.
An atomic counter would need C, since Python has no atomic operation on shared memory.

**The limit.** A worker that is paused after it has begun to draw keeps that one place for its order until it goes on.

**Tests.** `test_one_of_the_workers_that_ask_at_once_gets_the_last_place` in tests/virtual/test_workers.py, and the seeded test after it.
