# A receiver whose machine had died kept getting orders

**Found by.** Model-run testing of the surroundings.

**How it showed.** For a quarter of an hour, every order went to the dead connection.

**Cause.** Linux sends no keep-alives while data is unacknowledged.

**Fix.** The listener sets `TCP_USER_TIMEOUT` to 20 s.

**Cost.** A paused client whose socket stays full for that long must reconnect.

**Test.** `test_a_connection_whose_data_goes_unacknowledged_is_timed_out` in tests/runtime/test_vanished_clients.py.
