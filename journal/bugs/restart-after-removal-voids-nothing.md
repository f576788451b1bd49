# After a removal and one restart, a dead application's pairs were never voided

**Found by.** Model-run testing of the disks.

**How it showed.** An application died with unsaved pairs, the link was removed, and its node restarted. The other application
kept those pairs as good.

**Cause.** An end that is alone lets its client finish on one disk's word. So after any restart it took the acknowledgements of
a removed link's order for possibly lost.

**Fix.** It voids them if its own disk still had the removal of that order, and the client is gone. A false void then
takes a dead client and an old disk, as on any link.

**Cost.** None. If the disk is empty or from before the removal, nothing is voided.

**Tried.** Treating a removed link like any other passed 3,000 seeds, but voided pairs that a living holder had saved: once told
`recorded`, it repeats its verdict and not its acknowledgement.

**Test.** `test_unsaved_pairs_are_void_after_a_removal_and_one_restart` and
`test_pairs_that_were_saved_alone_stay_good_if_that_disk_is_lost` in tests/virtual/test_last_words_of_removed_links.py.
