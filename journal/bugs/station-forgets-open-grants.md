# A station forgot grants that were still open

**Found by.** Model-run reading of the station, and then its test rig.

**How it showed.** With over 256 grants open when an end restarted, the station could not count the oldest, whose pairs would be in doubt.

**Cause.** Its memory was sized for a queue of 128. A link can now have nearly 384 orders, and as many standing ones.

**Fix.** It remembers 1,024. No grant is made while an end is down, so nothing else can crowd them out.

**Cost.** 12 kB more at each link's station, which a quiet link takes hours to fill. A new stamp is no longer searched for.

**Test.** `test_a_new_session_loses_the_count_of_no_grant_that_a_link_can_have_open` in tests/station/test_station.py, which
follows the policy's limits.
