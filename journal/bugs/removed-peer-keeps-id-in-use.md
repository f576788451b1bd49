# An order that a removed lead never answered kept its ID

**Found by.** Model-run testing of removals.

**How it showed.** It was `link_down` towards that node for ever, and `id_in_use` towards others.

**Cause.** An end with no open order did not go on alone, so it went on awaiting the answer.

**Fix.** An unanswered order counts too.

**Cost.** None.

**Test.** `test_an_order_that_a_dead_lead_never_answered_frees_its_id` in tests/virtual/test_settling_removed_links.py.
