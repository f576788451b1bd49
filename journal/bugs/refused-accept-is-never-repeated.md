# A receiver that reconnected at the limit on wildcards stayed deaf

**Found by.** A test of the clients on real processes.

**How it showed.** Another client took its room while it had no connection. It never accepted again, and nothing said so.

**Cause.** No call waits for a repeated `accept`, so its refusal was dropped.

**Fix.** The client logs a warning, and repeats the `accept` twice a second until the node takes it.

**Cost.** None.

**Test.** `test_an_accept_that_a_new_connection_has_no_room_for_is_tried_until_it_has` in tests/client/test_long_absences.py.
