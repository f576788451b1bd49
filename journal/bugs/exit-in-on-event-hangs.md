# `sys.exit()` in `on_event` hung the program

**Found by.** Model-run testing of the clients.

**How it showed.** The client's thread ended, and a call that waited had no outcome or error.

**Cause.** Nothing closed the session or woke the calls when the thread ended by an exception.

**Fix.** The thread closes the client and wakes every call in a `finally`. An exit in `on_event` closes it in good
order, as a thread cannot end the program.

**Cost.** None.

**Test.** `test_an_exit_in_on_event_closes_the_client_and_wakes_its_calls` in tests/client/test_lifetime.py.
