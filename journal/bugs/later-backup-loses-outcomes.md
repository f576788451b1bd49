# The later of two backups lost its outcomes

**Found by.** Model-run testing of the operator's tools.

**How it showed.** Both disks were lost, and the running ends were restored in turn, the earlier backup first. A key order
came back with only the pairs that the earlier one had. If the first end restarted in between, `restore` did not even say so.

**Cause.** The order fails at the first restore, and that decision has the higher revision. A merge took all of the lead's
part of the record from that copy, on the ground that what only the other has was never on both disks. That is untrue of backups.

**Fix.** An order that both ends have from backups makes no more pairs. So a merge gives it those of the copy that has more,
if they agree on the pairs that both list. It is opened again if it was filed. Its outcome stays.

**Cost.** A failed order's count of pairs can grow at the second restore. The earlier count was too low: both applications may
have had those pairs. The end with the earlier backup reports them as lost.

**What stays.** An application that reads the order while its node's disk is empty is told that those pairs are lost, and the
other that they are void. That cannot be taken back, so `restore` still fails and names the order.

No node can do better. Take two runs that are the same until the application reads, and let a backup be restored later in only one. In the other, the contract has the node report those pairs as lost, and it cannot
wait for ever. So it reports them in both. To hand them over afterwards would report a pair twice, and would give one end key material that the other has discarded as void.

**Test.** `test_ends_get_back_the_outcomes_that_only_the_later_backup_has` and the next two in tests/virtual/test_restores.py.
