# Open link pages hid a paused node

**Found by.** Model-run testing of the operator's tools.

**How it showed.** With six of its links open on the dashboard, a paused node was shown as up for 12 s or more, against
3 s with none.

**Cause.** All questions to a node take turns, and each waited out its own time-out.

**Fix.** Questions that were in line when one went unanswered share its result.

**Test.** tests/monitor/test_probe.py.
