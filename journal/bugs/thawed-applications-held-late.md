# The audit held applications to be late that were waiting for each other

**Found by.** A benchmark round from which the host [withheld the CPUs](../cost-of-the-fixes.md) had 91 violations, of kinds that
were not kept. We ran `overload`, `tidewater` and `storm` at a tenth to a quarter of their size on one core, beside busy loops, and
with all or some of their processes stopped in bursts of 3 ms to 3 s.

**How it showed.** Of 14 violations in 20 such runs, 12 were `late_outcome`, by 0.4 to 9 s. The others were
[`share_denied`](starved-node-blames-others.md#what-is-left). No pair was wrong or poor, and no outcome false. That the 91 were of these
kinds is likely, but cannot be shown.

**Cause.** Each deadline had passed while the load generator was stopped. The audit gives a thawed process 5 ms to tell an
outcome. But one generator runs hundreds of applications on one event loop, and took 5 to 22 ms to get round to the last.
The record said that each of them had been running for all of that time.

**Fix.** The generator records its loop's first whole turn after a freeze as `doubtful`, for no longer than the freeze
itself. An outcome that is late by that is unverified, and never passed. The audit is unchanged.

**Cost.** A client that is slow by its own fault in just that turn is not caught in that turn. On a shared CPU every short wait
starts such a turn, so a client that took 0.5 s over an outcome was not caught at all beside three busy loops. That is an
expected failure in tests/bench/test_freezes.py.

**Test.** `test_thawed_applications_that_wait_for_each_other_are_not_held_to_be_late` in tests/bench/test_freezes.py. It needs
real processes, as the virtual cluster gives each application its own.

**A wrong guess.** That the kernel charges the host's long stops as CPU time. This one counts them apart.

**Also tried.** 1,500 cases of the seed search with all turns on one or two virtual CPUs, at 0.2 to 30 ms each. They gave no
wrong pair or outcome either.

## Many short freezes

Two runs of `tidewater --load 10` failed so again, on a machine whose host withheld a third of the CPU. Their records were not kept.
We ran `tidewater --scale 0.3 --load 10` on three cores, beside a real-time loop on each that took half or more of the time in bursts of 3 to 150 ms. One run of six failed, with bursts of 20 ms: 11 of its 1,231 late outcomes.

| Traced outcome | Frozen after its deadline | Ran for | Doing what | The audit allows |
|---|---|---|---|---|
| 93.6 ms late | 87 ms, in four pieces | 6 ms | It told 13 earlier outcomes. | 5 ms, and 0.1 for each of those |
| 48.0 ms late | 41 ms, in five pieces | 7 ms | It submitted two orders, and told five earlier outcomes. | The same |

**The library was right, and the audit and the generator were wrong.** The library told the outcomes earliest first. After each thaw they cost up to 0.9 ms, as all caches were cold, but the audit prices them by a warm chore. No one freeze reached the 100 ms from which a backlog counts.
The generator also went on submitting while outcomes were overdue, which is mended. We left the audit as it is. Adding short freezes up would excuse a slow client on any shared CPU.

**Not explained.** The country's starved generators had 33 such violations in 360,000 orders, and one ran for 26 ms after the outcome's timer with hardly an outcome ahead of it.
We sampled a starved generator's stack whenever a timer was overdue, and never found the timers stale. Over half of the samples were in other connections' input or timers, and a seventh in knocks at standbys. The country had far more knocks, which are now [paced for each host](../quick-recovery.md#following-a-paused-host).
