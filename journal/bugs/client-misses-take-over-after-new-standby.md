# A running client knocked at a former standby

**Found by.** an independent test of take-over

**How it showed.** After a change of standby or a rotation's `switch`, the client did not follow a take-over from a paused host.

**Cause.** The credential was read again only after a broken connection, and a silent host breaks none.

**Fix.** Each knock reads the credential. The live connection is left alone.

**Test.** `test_a_connected_client_knocks_with_its_rewritten_credential` in tests/client/test_following.py.
