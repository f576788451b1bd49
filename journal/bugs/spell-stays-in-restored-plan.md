# A passing spell stayed in a restored order's plan

**Found by.** Model-run testing of [the allowance for a starved node](starved-node-blames-others.md), which caused it.
A sweep of spells on the virtual cluster then showed the older case with slow messages.

**How it showed.** A node was paused four times while its station restarted.
- After pauses of 5 s, a stored order that needed 0.5 s and had 5 s left got no pair.
- After pauses of 1 s, a long stored order kept 12 of 12 small ones out. With none open, orders were refused as `cpu` for up to 2 s.
- With no pause, but messages 100 ms late for 2 s after the restart, an order that needed 11 s failed after 30.

**Cause.** Three late timers count as a spell of waits for a CPU, and each herald is then taken to be as late. A restored order kept the
delays of that moment for good. So its slot expired a pause before its deadline, and its qubits were reckoned to be held for so long
that it was rationed. The spell itself ended only after 12 timers, which are 1.2 s.

**Fix.** A restored order's plan leaves out the waits for a CPU. A stored one that was planned for heralds four times as slow as now,
and as at its admission, is planned anew between two grants, in its place. New orders allow for the waits until 0.75 s after the last.

**Cost.** On a starved node, a restored order allows only for the heralds that have been measured.

**Test.** The last three of tests/virtual/test_starved_nodes.py.

**What failed.** Looking every 50 or 75 ms ends the whole spell sooner. But with turns of 700 ms, 31 to 46 of 720 orders then blamed
a sound disk, where 7 had. Restoring the delays of the admission would be simpler, but the wider margin carries an order through slow messages.

**What is left.** A set has one grant, and a measured order none. They keep the slow messages of the moment when they were restored.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
