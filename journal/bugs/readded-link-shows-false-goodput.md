# A link that was added again showed its whole past as one round

**Found by.** Model-run testing of the operator's tools.

**How it showed.** With no traffic, the dashboard showed 299 orders a second.

**Cause.** The node keeps a removed link's counters. The dashboard took a link that was missing from the last report to
start from zero.

**Fix.** Such a link has no rate until its second report.

**Test.** tests/monitor/test_activity.py.
