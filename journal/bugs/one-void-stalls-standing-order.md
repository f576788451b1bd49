# One void stalled a standing order for good

**Found by.** the seed search: `attrition` 142000438, as `share_overstated`

**How it showed.** A standing order got no set in its last 15 s, although both applications and both nodes were running by the end.

**Cause.** The receiver had lost so many sets that its list was full, so the link paused the order until it could be settled. The requester, which had been paused, then reported one lost run.
No settlement passes a void until the application has saved it. A client that gets no sets says so in a repeated `ack`, but it repeated that only while its *voids* were many.
Here the long list was its own.

**Fix.** A client repeats its `ack` while it has any unsettled void and either list is long. The fourth rule of [the client protocol](../../docs/client-protocol.md#settling-lost-runs) had the same gap. The nodes already accepted such an `ack`.

**Test.** `test_a_reader_whose_own_list_is_full_says_that_it_has_saved_a_single_void` in tests/virtual/test_missed_periods.py.

**A wrong guess.** The seed's receiver takes every set at the last moment, so the audit first seemed to blame the link for that habit. It was right: no sets were made at all.
