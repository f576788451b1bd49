# A node returned to its former host while a neighbour still copied from it

**Found by.** An independent test of take-over.

**How it showed.** A neighbour was moved just as a node began its return. Their link then waited, and after `vouch` thousands of fulfilled orders were unknown.

**Cause.** A return asked whether the leaving end had the link's history, and not whether the staying end had it.

**Fix.** An end reports which incarnation of its peer has everything, and a return needs that to be the present one. The copying end now confirms the last part after its sync.
Before, the lender took the copy for complete as it sent that part. Reading found one more case: two neighbours on one standby could return in the same version. They now go in turn.

**Cost.** A return waits for its neighbours' copies.

**Test.** `test_a_node_stays_until_its_neighbours_disk_has_the_archive` and the next in tests/virtual/test_leaving.py.
