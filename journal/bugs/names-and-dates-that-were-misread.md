# A mistyped name or a date with an offset gave a wrong bill

**Found by.** Tests on real processes.

**How it showed.** `usage --app Alice` printed an empty bill and exited with 0. `--since 2027-01-01+01:00` billed from 01:00 UTC. `past_orders(after=None)` had no rows, and `windows --receiver` never matched.

**Cause.** Only links and nodes were checked. Python reads any character after a date as the `T`. `None` ended the loop over pages before its first question.

**Fix.** Every command that selects from the store refuses an application that neither the network nor the store has. One strict reader takes all times, and also refuses `T09-12`. `after=None` means the first page, and `windows` refuses `--receiver`.

**Cost.** The name of a removed application takes one more reading of the sums.

**Test.** tests/monitor/test_records.py and tests/client/test_own_rows.py.
