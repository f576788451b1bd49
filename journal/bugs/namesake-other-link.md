# An expired order hid its namesake on another link

**Found by.** Model-run testing of the disks.

**How it showed.** An emptied node said `failed` of a fulfilled order, as a slower neighbour still had an earlier one of
that name.

**Cause.** The archive had one entry for each name, and the last to be filed won.

**Fix.** It has one for each name and link. A look-up takes the one that was submitted last.

**Cost.** Two links' clocks compare only as well as their stations' wall clocks did. If those differed by over the
retention time, the look-up can describe the earlier order, with its true peer.

**Test.** `test_of_namesakes_on_two_links_the_later_answers` in tests/virtual/test_retention.py.
