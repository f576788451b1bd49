# A removed link's order went from `running` to `unknown`

**Found by.** Model-run testing of removals.

**How it showed.** Its node was down while the other was removed, and its holder had detached. It never had an outcome.

**Cause.** It was `doubted`, so a client was awaited until a deadline that was counted afresh. The retention time ran
from its end, and not from its verdict.

**Fix.** It runs from the verdict. On a removed link a lost holder is awaited for the retention time at most.

**Cost.** For that long look-ups still say `running`. Saying `unconfirmed` at once was rejected, as a client that
resumes can still show that the order failed.

**Test.** `test_an_order_with_no_holder_gets_an_outcome_for_the_retention_time` in
tests/virtual/test_settling_removed_links.py.
