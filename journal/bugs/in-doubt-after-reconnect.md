# Pairs were in doubt after a mere reconnection

**Found by.** Model-run testing of the outcomes.

**How it showed.** A receiver's only client lost a set, which was marked `in_doubt`.

**Cause.** The node took every receiving client for a new one.

**Fix.** The record names the receiving client, and counts its changes.

**Cost.** None.

**Test.** `test_a_receivers_only_client_is_in_no_doubt_about_what_it_lost` in tests/virtual/test_one_reader.py.
