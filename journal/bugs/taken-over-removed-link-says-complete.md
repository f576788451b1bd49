# A removed link's lost usage was called complete

**Found by.** An independent test of the operator's commands.

**How it showed.** Both of its nodes were taken over together. `usage` showed no rows, and exited 0.

**Cause.** The two empty disks met, and began records as a new link does.

**Fix.** A removed link whose ends have both moved begins no records, and is `unavailable`. The records stay on the former disks, and the nodes do not return for them by themselves. Such a link that had never served is `unavailable` too.

**What remains.** While both former hosts are away, no running node has the records, so nothing can give them. A return for them once a host is back is possible, and has not been tried.

**Test.** `test_two_empty_disks_begin_no_records_of_a_removed_link` in tests/virtual/test_copies_of_removed_links.py. What remains is an expected failure in tests/takeover/test_open_moves.py.
