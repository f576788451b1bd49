# `status` counted its own waits against the nodes

**Found by.** An independent test on real processes.

**How it showed.** On a CPU that it shared with 80 busy loops, `entlink status` called up to all of 24 idle nodes `down`.

**Cause.** Each node had `--timeout` on the clock, which also ran while the command waited for a CPU, or worked for other nodes.

**Fix.** Each try counts the ticks for which its event loop was on time (monitor/patience.py). One that times out with less than three quarters of its time so counted is repeated with twice the time, up to five times. A first version counted late ticks too, and failed in two runs of three, as a starved process still gets a slice for most ticks. Every command that asks nodes goes through that rule, and so does the dashboard.

Subtracting the kernel's figure for the wait for a CPU would miss a stopped process, and the command's own work.

**Test.** The last two tests of tests/monitor/test_probe.py.

**Cost.** A command that is busy takes longer to call a dead node down.
