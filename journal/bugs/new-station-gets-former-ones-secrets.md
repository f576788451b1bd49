# A link's new station got the former one's secrets

**Found by.** a reading of the code

**How it showed.** After a change of drivers, the former station's secrets still opened the link's channels.

**Cause.** A node's secret was kept by its name, whoever the other party was.

**Fix.** A secret is new if the other part is. During a rotation, the former station still knows the one that is being brought in.

**Test.** `test_a_links_new_station_shares_no_secret_with_the_former_one` in tests/runtime/test_revocation.py.
