# A grant named the station's last run

**Found by.** the seed search, as seed 122033268 of `mixed`

**How it showed.** An order was admitted just after its station had restarted, and a node then restarted too. Pairs that were never made were reported lost and in doubt.

**Cause.** A station can say that it never served a grant only if the grant names its own run. The lead learned the run from the station's first report, which can come long after the session begins.

**Fix.** The station names its run in its greeting, so the lead knows it with the session.

**Test.** `test_a_new_station_rules_out_a_grant_that_was_made_before_its_first_report` in tests/virtual/test_needless_doubt.py.

**Wrong guess.** The seed still failed with that fix. Its greetings had been lost, so both ends were still in their sessions with the dead run. They cannot tell that from a run which bound the grant, heralded one end, and then died.
So that doubt is a [limit](../../docs/limits.md#when-nodes-restart), and the audit was wrong to forbid it. It now allows 2 s after a station's restart, as it already did after a node's.
