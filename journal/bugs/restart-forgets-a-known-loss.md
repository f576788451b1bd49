# A repeat was billed twice after a restore, by a restart or by a refusal

**Found by.** Two tests on real processes.

**How it showed.** Both ends were restored, and no recorder ran. A repeat of a billed ID was [rightly refused](repeated-id-is-billed-twice-while-no-store-answers.md), but made a second order once the requester's node had restarted. And while the link was drained, its refusal had `id_may_be_in_use` false, which tells an application to choose a new ID. A restart of both nodes also turned a look-up's `catching_up` into `unknown`.

**Cause.** The ends knew of the loss only in memory. A loss that the station had shown was on the disks, but counted only while some witness still showed it. And the flag had its own copy of the rule, which left out restores.

**Fix.** The catch-up that shows a loss first saves its time, as a milestone with the topic `RESTORES`. Each session recalls both kinds of loss from the disks, for one retention time. The flag asks `ThirdCopy`, which owns the rule.

**Cost.** One log entry at such a catch-up. For one retention time after a loss, a node that restarts refuses own IDs until a store has answered it. A power cut with no such loss before it costs nothing.

**Test.** `test_a_known_loss_outlives_a_restart` and the three after it, in tests/virtual/test_witnesses_of_old_disks.py.
