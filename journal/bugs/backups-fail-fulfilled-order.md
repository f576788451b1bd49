# Two restored ends told a receiver `failed` of a fulfilled order

**Found by.** A test on the virtual cluster, in a search for [the same mistake](backup-fails-fulfilled-order-alone.md) elsewhere.

**How it showed.** The receiver slept while another client finished a key order. The holder exited, and both nodes were restored
from before that. The first receiver woke and heard `failed`.

**Cause.** It was the only receiver that the backups named, so its lack of pairs counted as proof that the order had failed.

**Fix.** A receiver's word proves nothing about an order that only backups have. The holder's and the station's still do.

**Cost.** With the holder gone and the station restarted, such an order is `unconfirmed` after its deadline, where it was `failed` at once.

**Later.** Disks that go back without `restore` [did the same](old-disks-fail-fulfilled-order.md), and the rule is now the same for all.

**Test.** tests/virtual/test_replaced_receivers_and_old_disks.py.
