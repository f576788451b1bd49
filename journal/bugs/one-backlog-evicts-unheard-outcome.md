# One backlog evicted every unheard outcome

**Found by:** model-run testing of an operator's work.

**How it showed:** A receiver that had missed one outcome was told `unconfirmed: forgotten`, after another client of
its application left 65,536 pairs unsaved.

**Cause:** A kept record had all its unacknowledged pairs, and 64 of them counted as one order.

**Fix:** A kept record has only the four pairs, at most, that name the ends of its forsaken runs. Each record counts as
one. Separate budgets for pairs and orders were considered, but one backlog would still have evicted another's outcome.

**Cost:** None.

**Test:** `test_another_clients_backlog_does_not_crowd_out_an_unheard_outcome` in tests/virtual/test_last_words.py.
