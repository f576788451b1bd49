# Usage was complete after both disks were lost

**Found by.** an independent test of the operator's tools

**How it showed.** `usage --since` the month's start exited with 0, without the orders from before the loss. Only the time at which the records began told of it.

**Cause.** Two empty disks look like a new link, and the time before a link's records counted as free of orders.

**The attempt.** Commit e886b0ff called that time `presumed` if `--since` asked for it.

**It was undone.** An independent test showed that every bill up to a new link's first month then exited with 3, with no fault.

**Fix.** The command notes when each link's records began, in a file of its own. A later beginning proves a loss, so the time between is `incomplete` if `--since` asks for it. No new link can look so.

**Not chosen.** A date for each link in network.json was considered, and not built. It says when a link was added, not that it served, so a link that first starts days later would again exit with 3.
Links of 0.4.0 and those added by hand would have no date, and running parts of 0.4.0 refuse a file with an unknown field.

**What stays.** A loss before the command's first run in that folder goes unnoticed, and so does one if the command cannot write there.

**Test.** `test_the_time_before_both_disks_were_lost_is_incomplete` in tests/runtime/test_usage.py, with an expected failure for what stays.
