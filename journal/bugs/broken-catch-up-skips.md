# A broken catch-up skipped half of the archive

**Found by.** Model-run testing of the disks.

**How it showed.** A restored node that was killed once while it caught up called over half of 5,000 fulfilled orders
`unknown`.

**Cause.** A correction in `Merged` overtook the backlog, and filing it moved the mark from which the next catch-up
asked.

**Fix.** `Merged` waits until the whole backlog has been sent.

**Cost.** None.

**Test.** `test_either_end_is_killed_at_every_step` in tests/link/test_broken_catch_ups.py.
