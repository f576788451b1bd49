# A pause beside a window failed admitted key orders

**Found by.** A test on real processes.

**How it showed.** After a pause of 1.5 s the lead logged a `ZeroDivisionError`, and a measured order ended as `catching_up` with most of its time left.

**Cause.** A node that wakes reads its input before its alarms, so its queue has jobs whose time is over. `squeezing` took such a job's negative time for a reserve to pay with, and then divided by zero.

**Fix.** An overdue job pays nothing and spares nothing for windows. No defect in planning [fails an admitted order](windows-end-crashes-the-lead.md) any more.

**Cost.** None.

**Test.** tests/policy/test_pauses.py.
