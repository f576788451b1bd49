# `explain` denied an order whose nodes were down

**Found by.** Model-run testing of the operator's tools.

**How it showed.** With both ends stopped, it said of a fulfilled order that it was never placed, too old or refused. By
reading, it also blamed lost history on a client that had left.

**Cause.** Each outcome had one text, whatever its reason and whoever had answered.

**Fix.** It rules nothing out unless the order's own node can answer, and it gives `history_lost` its meaning.

**Test.** tests/monitor/test_story.py.
