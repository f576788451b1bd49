# A deadlock was not ended

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** Roles that waited for each other hung if one had a posted subroutine, was in `Socket.wait`, or waited for a pair.

**Cause.** Only waits in `recv` and `connect` were counted, and a deadlock needs every thread to be counted.

**Fix.** netqasm/deadlocks.py has all waits: for messages, for pairs, for a connection's worker, and that worker's for work. A wait with a timeout ends early if its far role has ended and no other thread can go on. The role's end alone is not enough, since one of its threads may still send.

**Test.** `test_a_role_that_cannot_go_on_ends_at_once_and_says_why`.
