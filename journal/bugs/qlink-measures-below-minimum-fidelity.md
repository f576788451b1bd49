# The qlink adapter reported pairs that it had measured below their minimum

**Found by.** An independent test of the clients, on real processes.

**How it showed.** With both nodes paused for 70 ms after a delivery, 30% of the bits were in error, at a stated `goodness` of 0.85.

**Cause.** The adapter stated the stored pair's bound at delivery, however much later it was measured.

**Fix.** It states the bound at the time of the node's answer. If that is below the minimum, it expires the block and fails the request at its own end. Such orders have a `use_within_ms` of 5, so that a pair delivered at the limit is still good when it is measured. A link whose pairs cannot last that long is [asked for less](qlink-refuses-to-measure-on-poor-memories.md).

**The script.** Its own text allows the pairs to expire, but it then stops for want of pairs to compare. A copy that also accepts 30 expiries with no success at either end shows the bug before the fix, and holds after it.

**What is left.** The other end is not told of such an expiry, because the delivery has been acknowledged by then. That was already so for a qubit that is gone.

**Test.** tests/client/test_qlink_troubles.py.
