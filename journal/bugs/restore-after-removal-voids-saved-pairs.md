# Saved pairs were voided after an end of a removed link was restored

**Found by.** Model-run testing of [an earlier fix](restart-after-removal-voids-nothing.md).

**How it showed.** A node was backed up after its link's removal. Its application then acknowledged every pair while the
other node was paused, and the node was restored. After the retention time those pairs were void at the other end.

**Cause.** A disk that knew of the removal was taken to have every acknowledgement since. A backup knows of it too. So does an
empty disk once it has caught up, which gave the same false voids after one more restart.

**Fix.** An end notes in the order's record that its disk may lack something: when it starts from a backup, and when it
catches up without having seen or recalled the removal. It then voids nothing that an earlier process handed over.

**Cost.** One new field, `Notes.forgetful`. An end that was merely down at the removal cannot tell that from an old disk, so
it does not void a dead application's pairs, however often it restarts. A disk that goes back without `restore`, to a time
after the removal, is still trusted.

**Tried.** The disk's own mark of a restore is not enough, as the first catch-up clears it.

**Test.** `test_pairs_that_were_saved_alone_stay_good_though_a_lost_disk_knows_of_the_removal` in
tests/virtual/test_last_words_of_removed_links.py.
