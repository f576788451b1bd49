# The dashboard showed old states as current, and hid bursts of failures

**Found by.** an independent test of the dashboard on a real network

**How it showed.** A tooltip or a selected row said `busy` of a dead node. A paused dashboard stayed green, and then gave its old readings a new time. "Promises kept" read 100% when the truth was 93.5%, and a link that failed every order was idle under a green heading.

**Cause.** The tooltip was drawn only when the pointer moved, a selection froze its whole row, and a link's panel mixed two polls. Nothing checked a snapshot's age. The share covered one poll, and failures marked nothing.

**Fix.** States always follow the latest poll. A late round publishes nothing, and a stale snapshot is not served. The share covers 30 s and says so, and a `failing` link is ranked as trouble and named in the heading.

**Test.** tests/monitor/test_page.py, in Chromium, and tests/monitor/test_short_outages.py.

**Found on the way.** The new test could not point at a node, because a network of two nodes was drawn as one dot. Its link was shorter than the span below which the layout flattens an axis.
