# Two old disks undid a cancel, although the station kept running

**Found by.** A test on real processes, which passed on 0.5.0.

**How it showed.** A cancelled order was `fulfilled` after both nodes got earlier disks while the recorders were down. A cancelled window held again in the same way.

**Cause.** The station no longer remembered failures, and the nodes took the stores' silence for no news.

**Fix.** The station and the stores keep the link's last [milestones](../milestones.md). If the disks lack one, and no store that has it answers in time, open orders and windows end as `history_lost`.

**Cost.** One small fact for each such piece of news. Orders and windows that had no news end too.

**Test.** tests/virtual/test_kept_failures.py, which is back, and the first four tests of tests/virtual/test_witnesses_of_old_disks.py. The seed search now silences both stores around two lost disks.
