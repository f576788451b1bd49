# One old disk undid a removal

**Found by.** Model-run testing of the operator's tools.

**How it showed.** A key order failed when its receiver's node was removed. After a restore of the other node and the
first one's return, a repeat was fulfilled.

**Cause.** The failure was on one disk only.

**Fix.** `network.json` counts each link's removals, and each disk has the last count that it saw. A node that finds
another fails the link's open orders.

**Cost.** One number in the file for each link that was ever removed. A link that is removed and added between two
reloads now fails its orders too.

**Test.** `test_an_old_disk_does_not_undo_a_removal_that_the_other_end_missed` in
tests/virtual/test_settling_removed_links.py.
