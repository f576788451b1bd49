# Damage went unnoticed until the twin was damaged too

**Found by.** The independent check's long run in CI, which timed out while every application was told `no_store`. Its records were not kept, so the cause is inferred from the same seed's faults.

**How it showed.** That seed damages one twin's file, restarts its recorder 24 s later, and damages the other's file 3 s after that. Two damaged stores wait for a restore, as neither may be given up.

**Cause.** A recorder first read its whole file a minute after its start, and each restart began that minute again. Damage in a page that no query met therefore stayed. The check took 25 s for enough to mend a file, and never looked.

**Fix.** A recorder reads its file as soon as its store has worked for 5 s. The check also makes sure that one twin's file is sound before it harms the other's, since the promises cover damage to one file.

We also considered that two damaged stores set their files aside by themselves, and keep the sound rows. That would give up a copy that no other has matched, and with it the counts that prove a bill whole.

**Test.** `test_damage_that_no_query_meets_is_mended_before_the_twin_is_damaged_too` in tests/runtime/test_salvage.py.

**Cost.** Each start of a recorder reads its file at a low priority, where only a run of a minute did.
