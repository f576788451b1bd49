# After a known loss, a store that was behind could free a billed ID

**Found by.** Three tests on real processes, of [the fix](restart-forgets-a-known-loss.md) that keeps a loss on the disks.

**How it showed.** Both disks were lost, and the only store that ran lacked the last order. Its repeat was rightly refused. After a power cut of the nodes and the station it was billed again, and a look-up said `unknown`. A new, empty store also freed the ID after a restore, even with `unique_id`.

**Cause.** The disks kept the time of the loss, but only the witnesses knew which milestones a store must have. With none to check, any store's answer counted.

**Fix.** The disks keep the lost milestones under two topics of their own, and stand in for the witness for one retention time. A reload asks a link's open questions anew only if a store has left, so one that is merely added answers for no other.

**What failed.** Distrusting a store that lacks the disks' own milestones passed in virtual time, but not on real processes, where the new store probably gets them before it answers. Waiting for every store whenever no witness shows a lost admission would cover any store that is behind. But six seeded tests then found links that refused own IDs for too long, so that case is a known issue.

**Cost.** A few log entries after a loss. A link that knows of no loss does nothing new.

**Test.** tests/virtual/test_known_losses.py, and `test_a_new_store_frees_no_id_that_restored_disks_have_lost` in tests/virtual/test_witnesses_of_old_disks.py.
