# A backup stopped a whole hub beside one paused worker

**Found by** an independent test of hubs in 0.4.0.

**How it showed.** While one worker was paused, `entlink backup` held the others still for its whole timeout, and their orders failed.

**Cause.** The foreman told all workers to stand still, and then waited for each without a limit. [The earlier fix](paused-worker-freezes-backup.md) had only shortened that to the timeout.

**Fix.** The foreman first waits for a report from every worker, which holds nobody up. It then gives them 0.1 s to stand still, and otherwise lets them go on and starts again. Each try has twice the time, since a slow disk must finish its sync.

**Test.** `test_a_backup_that_awaits_a_paused_worker_holds_up_no_other` in tests/runtime/test_workers.py.
