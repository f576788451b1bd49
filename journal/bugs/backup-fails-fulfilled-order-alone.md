# A restored end of a removed link told its receiver `failed` of a fulfilled order

**Found by.** A test on the virtual cluster, written for [another bug](removed-peer-leaves-order-running.md).

**How it showed.** The receiver's node was backed up during a key order. The receiver slept, another client read the rest, and the
holder had the order fulfilled. The requester's node was removed and the backup restored. The first receiver woke and heard `failed`.

**Cause.** An end that is alone takes it as proof of a failure if the only receiver that its disk names comes back short. An old
disk does not name the later one.

**Fix.** That proves nothing on a disk that `restore` has marked. A standing order still goes by its timetable.

**Cost.** After a restore with no peer, such a receiver waits like any whose order may have been fulfilled.

**Later.** Disks that go back without `restore` [did the same](old-disks-fail-fulfilled-order.md), and the rule is now the same for all.

**Test.** `test_an_old_disk_fails_no_order_that_another_receiver_finished` in tests/virtual/test_last_words_of_removed_links.py.
