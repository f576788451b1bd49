# Closing over TLS took two seconds

**Found by.** Model-run testing of the clients.

**How it showed.** With its node paused, `close` took twice its stated time.

**Cause.** It waited a second for verdicts, and another for the socket.

**Fix.** One limit covers both.

**Cost.** None.

**Test.** `test_closing_has_one_time_limit` in tests/client/test_lifetime.py.
