# Usage was called complete after both disks were rolled back

**Found by.** model-run testing of `entlink usage`

**How it showed.** Both ends of a link came back with old copies of their folders. The later orders were missing, every row said `complete`, and the command exited 0.

**Cause.** A gap was recorded only if both disks were known to be old. The rule for outcomes is stricter: once both ends have restarted, both disks may be old.

**Fix.** Each catch-up between two restarted ends records the time that old disks would lack. Its rows say `presumed`, and the command exits 3.
That time begins with the hour of the oldest open order, because an order adds to the hour of its admission for as long as it runs. The gap after two restores had left those hours out too.

**Cost.** An upgrade or a power cut marks an hour or so, although nothing is missing. The state and the exit status are their own, so that a script can accept them and still reject a known gap.

**Test.** `test_rows_that_two_old_disks_may_lack_orders_of_are_not_called_complete` in tests/virtual/test_usage.py. The seed search now holds a link that says `complete` to exact figures, even after both disks were rolled back.

**What else was considered.** No mark on a disk can show that it is the latest, as a copy has the same marks. So the two runs look alike to the nodes. A station that kept running could sometimes prove a loss from its counts of pairs.
It could never prove that nothing was lost, as it does not see orders without pairs, and a snapshot of one machine takes it back too. That would only have turned some `presumed` rows into `incomplete`, and was not built.
