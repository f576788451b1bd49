# A forced move gave up outcomes for which it had not waited

**Found by.** A reading of the fixes to moves. A test on a simulated clock confirmed it.

**How it showed.** `move --force` waited its whole timeout for an absent application's outcomes. Another order ended during the pause, and its outcomes were given up at once, while they were being saved.

**Cause.** All the waits shared one time, after which force gave up the outcomes of any ended order.

**Fix.** The command remembers how many of a node's outcomes have outlasted a wait. If the node later has more, it waits again.

**Cost.** If the application of an order that ends in the pause is away too, the pause lasts for the timeout.

**Test.** The last two in tests/takeover/test_pauses.py.
