# A planned stop left the bill `presumed`

**Found by.** A test on real processes.

**How it showed.** Ctrl-C and a new `entlink up` made the month `presumed`. So did an upgrade with etcd, if a standing order ran across it, and the note then named a time in the future.

**Cause.** Without take-over, nothing vouched for a disk. With it, each open order was still doubted, and with it that order's whole hour.

**Fix.** A clean stop [leaves its name](../counted-marks.md#what-counts-cannot-show) in the log and in the folder. An order remembers whether the stops that it met were planned, and a doubted one marks only the time of its admission.

**Cost.** A snapshot of whole machines from a clean stop now shows only if a store has heard of a later order.

**Test.** `test_a_planned_stop_of_both_ends_leaves_the_bill_complete` in tests/runtime/test_usage.py, and its namesakes in tests/virtual/test_usage_proofs.py.
