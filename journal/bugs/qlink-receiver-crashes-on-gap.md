# The adapter crashed on positions that another client had had

**Found by.** Model-run testing of the fixes to outcomes.

**How it showed.** An `IndexError`, after which it cancelled the order.

**Cause.** Such positions now come as a lost block with no pairs, and the adapter took its first ID.

**Fix.** It passes over that block, as it has no pair to give or to expire. The commands print it as `skipped`.

**Cost.** None.

**Test.** `test_the_adapter_reads_on_past_pairs_that_another_client_had` in tests/client/test_connectors.py.
