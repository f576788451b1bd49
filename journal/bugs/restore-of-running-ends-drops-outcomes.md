# Restoring two running ends dropped the backups' outcomes

**Found by.** Model-run testing of the operator's tools.

**How it showed.** Both disks were lost, and the nodes came up empty. Two restores said "caught up", and a key order
with 1,000 unsaved pairs was unknown.

**Cause.** An end whose past the link had left dropped every open order that its running peer lacked. That is right for
an order that was never safe or has expired, but not when the peer has lost its disk too. After the first restore the
peer also seemed to descend from the second backup, so finished orders that only the later backup had were never sent.

**Fix.** An order that has had pairs was safe, so the peer takes it on unless it has expired there. It then ends as
after two restores of stopped nodes. Such an end sends its whole archive. The order may end before the second restore,
without pairs that only the later backup has, or with its outcomes reported lost. `restore` then fails, names it, and
says to stop both ends and restore both.

**Cost.** A backup from before both ends last restarted sends its whole archive once. An open order with no pairs, or
with an open grant, is still dropped.

**Test.** `test_running_ends_that_have_lost_their_disks_get_back_unsaved_outcomes` and the next two in
tests/virtual/test_restores.py.

**What else was considered.** Refusing such a restore cannot work across machines, where no command sees both ends.
Adding the later backup's pairs to an order that has ended would change a number that clients have been told. That was
[later accepted](later-backup-loses-outcomes.md).
