# A lone end rested while a short measured order was open

**Found by** a reading of the fix for drains.

**How it showed.** An end whose peer was away said that its drained link rested. The peer's return would have started attempts again, to finish a measured order with a near deadline.

**Cause.** The lead and a lone end had different rules for which orders can wait.

**Fix.** Both use `waits_in_drain`. A lone end can therefore rest up to 5 s later.

**Test.** `test_a_lone_end_does_not_rest_while_its_peers_return_would_start_attempts_again` in tests/virtual/test_drained_links.py.
