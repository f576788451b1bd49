# A move kept a node paused that had saved everything

**Found by.** An independent test of the second fixes to moves.

**How it showed.** Two nodes moved. One's application was away, and the other's saved each block after 2 s. The second stayed paused until the move gave up, and its order failed.

**Cause.** The command picked the slow nodes once, 1.5 s into the pause, and let none of them go until all had saved.

**Fix.** A node now counts as slow if it has unsaved outcomes 1 s after the first node has none. The others run on, and the same rule is applied to the slow ones.
They are paused again in the reverse order, so the quickest never waits paused for the rest.

**What was not built.** Letting each node go once it has saved, and then pausing all again, is shorter. But every node would stand still for as long as the slowest needs.

**Cost.** A slow node that was let go must save a second time. If its application goes away just then, the nodes that are paused with it stay so until the move gives up.

**Test.** tests/takeover/test_pauses.py, where that last case is an expected failure. On real processes with `--timeout 10`, the second node was paused for 11.9 s before the fix, and for 3.0 s after it.
