# An emptied store took an old link for a new one

**Found by.** A test on real processes.

**How it showed.** Both ends and one store lost their disks while the twin was down. The bill had 3 of 23 orders, and was `complete`.

**Cause.** Time before a link's first span counted as time without the link, but two emptied ends begin anew.

**Fix.** That time is `unverified` until the store has heard from its twin, unless the ends know that the link is new or a store has told them so.

**Cost.** A link that first serves while a recorder is down is `unverified` until that returns, unless a running node was given it.

**Test.** `test_an_emptied_store_calls_no_hour_complete_whose_orders_only_its_twin_has` in tests/virtual/test_usage.py.
