# An order that failed with its link came back fulfilled

**Found by.** Model-run testing of the operator's tools.

**How it showed.** A node was removed under a key order, whose holder was told `failed`. Once it was added again, the
order ran on and was fulfilled.

**Cause.** The running end erased the order and the link's marks, so it had no reason to reject the other end's copy.

**Fix.** A removed link's book stays on the disk. Each open order gets a verdict, which every merge keeps, and a
`Removed` record outlasts those orders. The verdict is `failed` only where no `complete` can have been sent.

**Cost.** An end that cannot know says `unconfirmed` until its holder speaks: for an order that had all its pairs, and
when the node starts without the link, as its disk may be old.

**Test.** `test_an_end_that_missed_the_removal_revives_nothing` and
`test_no_two_reports_differ_whenever_the_link_is_removed` in tests/virtual/test_removed_links.py.

**Tried.** Filing the orders was rejected: only the lead can stamp a position, and filing erases unsaved outcomes.
