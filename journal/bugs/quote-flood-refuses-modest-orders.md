# A flood of quotes cost a modest application half of its orders

**Found by.** Following a lead on real processes. One application asked the follower for 2,000 quotes a second, each on new terms.

**How it showed.** Another got 34 of 80 sensing orders, and 99 of 100 with no flood. Most refusals blamed the disk.

**Cause.** A flow paid only for steps of over 2 ms, and most of these quotes took less. The lead planned 500 of them a second, and its syncs and hand-overs waited behind them.

**Fix.** A quote that takes over 0.2 ms is charged too, at about four times its length. The modest application got 80, 77 and 80 of 80.

**What failed.** We first blamed the slow steps. Charging ten times their length gave 44 of 80, and a longer rest for a flow in debt 44 and 45.
Fifty times gave 79, but would hold up every application's first large order.

**Cost.** Beside other flows, one gets about 130 such quotes answered a second, once its credit is used. A flood of hopeless orders on new terms is charged as before.

**Test.** tests/virtual/test_slow_steps.py.
