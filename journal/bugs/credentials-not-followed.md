# The dashboard ignored a credential that was added

**Found by.** Model-run testing of the monitoring.

**How it showed.** The node stayed unwatched.

**Cause.** It looked for credentials only when network.json changed.

**Fix.** It looks for the missing ones in each round.

**Cost.** None.

**Test.** `test_a_credential_that_is_added_later_is_used` in tests/monitor/test_unknown.py.
