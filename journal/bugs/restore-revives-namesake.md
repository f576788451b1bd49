# A backup turned a failed order into its fulfilled namesake

**Found by.** Model-run testing of the disks.

**How it showed.** Both ends changed from `failed` to `fulfilled` after a restore.

**Cause.** [Records were merged by name.](reused-id-merges.md)

**Fix.** In a catch-up both ends keep the later order. Within one history that is the higher stamp. Stamps start again
once both disks are lost, so between histories a running end is right, and two restarted ends go by the time of
submission.

**Cost.** None.

**Test.** `test_the_later_of_two_namesakes_replaces_the_earlier` in tests/link/test_broken_catch_ups.py.
