# A standby without a new application's token cancelled its orders

**Found by.** an independent test of take-over

**How it showed.** An order failed as `cancelled` after a take-over, although nobody had cancelled it.

**Cause.** The standby counted as ready. Its node left out each application and link whose secrets had yet to come, and so took
them for removed.

**Fix.** Such a standby takes nothing. Where a part does run without a secret, it gets one that nobody has, so the application or
link is only out of reach.

**Cost.** A new link is `down` until the export, where it used to be absent. `entlink up` says `Ready` only once it serves.

**Test.** `test_a_standby_takes_a_node_only_once_it_has_a_new_applications_token` and
`test_what_awaits_its_secrets_is_not_taken_for_removed` in tests/takeover/test_fitness.py.
