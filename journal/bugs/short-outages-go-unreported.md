# Short outages went unreported

**Found by.** an independent test of the dashboard on a real network

**How it showed.** Seven kills counted as three restarts. A node that was dead for 2 s left no event on its links. Pauses shorter than the time-out left no trace. A station that was killed 5 s after a drain was a planned restart. Three refusals after a restart showed as 63 a second.

**Cause.** The dashboard only compared two reports. It excused a station for 30 s after any work, and divided a restarted node's counts by its age.

**Fix.** A node counts its own unplanned starts. A crash that no poll saw is an `interrupted` event on its links, and a late answer is a `stalled` event. Work excuses a station only until its link serves again. A rate across a restart is over the time between the two polls.

**Test.** tests/monitor/test_short_outages.py.

**What else was considered.** Calling a node down once its answer is 0.5 s late would have overruled `--timeout`, and made `/healthz` flap on a busy machine. A pause that begins and ends between two polls is still unseen.
