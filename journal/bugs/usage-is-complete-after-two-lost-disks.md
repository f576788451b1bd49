# Usage was complete after both disks were lost

**Found by.** an independent test of the operator's tools

**How it showed.** `usage --since` the month's start exited with 0, without the orders from before the loss. Only the time at which the records began told of it.

**Cause.** Two empty disks look like a new link, and the time before a link's records counted as free of orders.

**The attempt.** Commit e886b0ff called that time `presumed` if `--since` asked for it.

**It was undone, so the bug is open.** An independent test showed that every bill up to a new link's first month then exited with 3, with no fault.
A date for each link in network.json would tell the two cases apart. That has not been built, and no test shows the bug.
