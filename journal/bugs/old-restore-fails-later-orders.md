# A restore long before made a plain restart fail key orders

**Found by.** Model-run testing of the disks, and of the operator's tools.

**How it showed.** Two nodes were restored in turn while a third was down. A later restart of both failed a new key
order as `history_lost`.

**Cause.** The file `restored` stayed until every link had caught up, and each start applied it to all of them.

**Fix.** A start logs the mark for each link, and removes the file. The end of a link's catch-up clears that link's
mark.

**Cost.** One more field in `Lacks` and in `Summary`.

**Test.** `test_a_link_that_has_caught_up_is_not_old_while_another_has_yet_to` in tests/virtual/test_restores.py.
