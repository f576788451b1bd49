# Pairs were in doubt after a restart of the receiver's node

**Found by.** Model-run testing of the outcomes.

**How it showed.** The station and the client had run on.

**Cause.** As in [in-doubt-after-reconnect](in-doubt-after-reconnect.md).

**Fix.** The same.

**Cost.** None.

**Test.** `test_a_receivers_only_client_is_in_no_doubt_about_what_it_lost` in tests/virtual/test_one_reader.py.
