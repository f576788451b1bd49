# The checks blamed the library for waits for a CPU

**Found by** runs of `checks.lost_hosts`, of which three in four had answers that were 5 to 43 ms late.

**Cause.** The check saw only long gaps between its event loop's turns, and excused an answer only within one gap. Such a gap can also be the library's own work, which should excuse nothing.
We added the kernel's counts, and traced two runs of about 28,000 and 39,000 orders. Three groups failed late, by at most 4.6 ms. Each one's thread had just waited longer than that for a CPU.
The later answers did not recur, so they are not traced. The applications' own work also made gaps of up to 97 ms, probably in full garbage collections.

**Fix.** Both checks now share one watch, and skip full collections. A late answer is undecided if its thread waited for at least as long, as it asked or once its timer was due.
In `checks.lost_hosts`, one gap excuses it only for the time in which the thread did not run. The independent check also records its nodes' and stations' waits, for 2.9, 5.7 and 5.19.
The kernel counts no wait while a virtual machine's host withholds the CPU, so that can still raise an alarm.

**Two more false alarms.** H11 once took a killed node for a restarted one, because it still held its lock. A kill now waits for every process of the host.
The search called any case `stuck` after 10 s of CPU time. It now does so if one call takes that long, or after two million calls.

**Tests.** The last test of tests/test_independent_check.py, and `test_a_case_that_only_takes_long_is_not_stuck` in tests/virtual/test_search.py. H11's wait has none.
