# Own IDs waited for a store that had been removed

**Found by.** A test on real processes.

**How it showed.** After a restore, the lost recorders were replaced with a reload. All stores ran, but the link went on [refusing own IDs](repeated-id-is-billed-twice-while-no-store-answers.md).

**Cause.** A link's question went to the stores that the network had when its session began.

**Fix.** If a reload removes a store, each question that is still open is put to the new set.

**Test.** `test_own_ids_wait_for_no_store_that_has_left_the_network` in tests/virtual/test_witnesses_of_old_disks.py.
