# Usage was complete after both disks were lost

**Found by.** an independent test of the operator's tools

**How it showed.** `usage --since` the month's start exited with 0, without the orders from before the loss. Only the time at which the records began told of it.

**Cause.** Two empty disks look like a new link, and the time before a link's records counted as free of orders.

**Fix.** That time is `presumed` if `--since` asks for it. Without `--since`, the question is about the time on record.

**Test.** `test_hours_before_the_records_began_are_only_presumed_to_have_no_orders` in tests/monitor/test_usage_report.py.

**Cost.** The month in which a link first serves exits with 3 too.
