# A second upgrade deleted a hub's current ledger

**Found by.** An independent test of upgrades, on real processes.

**How it showed.** An operator went back to 0.3.0 by copying the saved folder over the upgraded one. The next upgrade ran on the stale workers' ledgers, and 200 outcomes were lost.

**Cause.** Any `shares-N` outranked the folder's own ledger, which was then removed as a leftover.

**Fix.** A ledger is converted before it is copied. So one of an earlier format than a `shares-N` above it cannot be a leftover. The conversion now looks for that first, and renames such a `shares-N` to `replaced-N`.

**What we did not use.** Refusing to start. A backup of such a folder has both ledgers, and could then never be restored.

**Test.** `test_a_disk_that_is_copied_back_over_later_workers_ledgers_counts` in tests/upgrade/test_interruptions.py.
