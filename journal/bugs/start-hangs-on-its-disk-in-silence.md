# A node whose disk stopped during its start looked paused

**Found by.** It was a known issue.

**How it showed.** Nothing named the disk.

**Cause.** Reads are bounded only once the node serves, as a start may rightly take long.

**Fix.** A timer names the folder in the log after 3 s.

**Cost.** A short-lived thread at each start.

**Test.** `test_a_starting_node_names_the_file_too` in tests/runtime/test_stuck_disks.py.
