# A disk error dropped the rest of a batch of messages

**Found by.** A review of release 0.4.0's code.

**How it showed.** It did not. No handler of a station's or device's message is known to raise that error.

**Cause.** The error ends only the peer's session, so no other sender would repeat what the channel had already taken.

**Fix.** The end handles the rest of such a batch, and then raises the error.

**Test.** `test_a_disk_error_does_not_drop_the_stations_later_messages` in tests/virtual/test_disk_trouble.py.
