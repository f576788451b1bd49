# A move keeps a node paused that has saved everything

**Found by.** An independent test of the second fixes to moves.

**How it showed.** Two nodes moved. One's application was away, and the other's saved each block after 2 s. The second stayed paused until the move gave up, and its order failed.

**Cause.** `steering._steps` picks the slow nodes once, and lets none go until all have saved.

**Fix.** None yet. Poll the slow nodes together, and end each one's pause once it has saved.

**Test.** The expected failure in tests/takeover/test_open_pauses.py.
