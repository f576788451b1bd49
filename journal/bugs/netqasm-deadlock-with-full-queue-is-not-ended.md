# A deadlock with a full queue or a `join` was not ended

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** Deadlocked roles hung if one had posted 1,100 subroutines, or had joined a thread of its own.

**Cause.** `Deadlocks` knew of neither wait, and so took that thread for a running one.

**Fix.** Both waits are registered. Waits for [the application's own events and queues](netqasm-deadlock-on-a-roles-own-event.md) followed later.

**Test.** A case of `test_a_role_that_cannot_go_on_ends_at_once_and_says_why`, and `test_a_deadlock_ends_though_a_role_joins_its_own_thread`, in tests/netqasm.
