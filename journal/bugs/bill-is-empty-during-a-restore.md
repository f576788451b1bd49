# A bill was empty and `complete` during `pg_restore`

**Found by.** A test on real processes, which asked for a closed hour while a slow `pg_restore --clean` ran.

**How it showed.** `usage` had 0 of 1,523 orders, said `complete` and exited with 0. If the restore was interrupted, that stayed.

**Cause.** A restore loads one table at a time, and the marks in `notes` come before `orders`, `stale` and `sums`.
An hour that had no row in the last two was taken for whole. Only the writer noticed the restore, and readers went on.

**Fix.** On PostgreSQL, each write notes which tables have rows. Opening a store, and each answer within its own transaction,
first proves that those tables still have rows and that all have their primary keys (records/wholeness.py).
The keys come last in a restore, so they also cover a dump of an earlier release.
A mark for each whole hour was the other option. It costs a read for each link and hour, and would not show that a summed hour's rows are missing.

**Cost.** One query for each write and six for each question, on PostgreSQL only. A half-restored database answers nothing.

**Test.** `test_nothing_is_answered_while_a_restore_has_left_a_table_empty` and `test_nothing_is_answered_before_a_restore_has_added_the_keys`
in tests/records/test_going_back.py.
