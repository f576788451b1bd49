# One move paused each node's long orders while later nodes drained

**Found by.** It was a known issue after the earlier fixes to moves and take-over.

**How it showed.** In `entlink move a c`, the measured orders of `a` stood still for as long as `c` waited for a held qubit.

**Cause.** The command drained and paused one node before it began on the next.

**Fix.** All nodes drain together, and are then paused together. One write moves them all, so each still waits while the others' applications save their outcomes.

**Test.** tests/takeover/test_planned_moves.py.
