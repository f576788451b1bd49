# A requester that was cut off for long never heard of its pairs

**Found by.** An independent test of the core, on real processes.

**How it showed.** The path to the node went silent just after the order, for longer than the retention time. The receiver got 15 pairs, and the requester was told of none.

**Cause.** There were three. The node found a dropped order only by `opened`, which an unanswered client lacks. It kept no pair IDs for a requester, and meant the client to report a gap. And a client reported no gap once it had its outcome, as a holder always has by then.

**Fix.** The node also finds the order by client, name and `submitted`. At either end it keeps the IDs of up to 256 unacknowledged pairs, and sends them as lost. More come as one `skipped` block, now also after the outcome.

**What failed.** The first test passed without the fix. Its client had a lifeline, so the node waited for it and never dropped the order.

**Test.** `test_a_requester_that_was_cut_off_is_told_of_the_pairs` in tests/virtual/test_last_words.py.
