# Two restored ends told a receiver `failed` of a fulfilled order

**Found by.** A test on the virtual cluster, in a search for [the same mistake](bug-backup-fails-fulfilled-order-alone.md) elsewhere.

**How it showed.** The receiver slept while another client finished a key order. The holder exited, and both nodes were restored
from before that. The first receiver woke and heard `failed`.

**Cause.** It was the only receiver that the backups named, so its lack of pairs counted as proof that the order had failed.

**Fix.** A receiver's word proves nothing about an order that only backups have. The holder's and the station's still do.

**Cost.** With the holder gone and the station restarted, such an order is `unconfirmed` after its deadline, where it was `failed` at once.

**Left open.** Disks that go back without `restore` look like a plain restart of both nodes, and still give the false `failed`. We did
not try to cure that. It would leave every order whose holder died in such a restart `unconfirmed`, unless the station still knew.

**Test.** tests/virtual/test_replaced_receivers_and_old_disks.py, with the open case as an expected failure.
