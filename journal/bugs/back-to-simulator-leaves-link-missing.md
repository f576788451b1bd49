# A link that was put back on the simulator stayed missing

**Found by.** an independent test of the operator's tools

**How it showed.** One node had no such link until it was reloaded by hand.

**Cause.** The link was left out until a newer export, although that node needed no new secret, so its host never reloaded.

**Fix.** No link is left out any more ([Named secrets](../named-secrets.md)), and a new station brings new secrets for both nodes.
Both changes had been made for other bugs.

**Test.** `test_what_awaits_its_secrets_is_not_taken_for_removed` in tests/takeover/test_fitness.py, and
`test_a_links_new_station_shares_no_secret_with_the_former_one` in tests/runtime/test_revocation.py.
