# A link that was added again lost orders at a restore

**Found by.** Model-run testing of the disks.

**How it showed.** Its epochs began again at 1, and a restored node called 300 new orders `unknown`.

**Cause.** The link's marks went with it, so new orders were filed below old ones.

**Fix.** [The marks stay](removed-order-comes-back.md). For a link that 0.2.0 removed, epochs count on from its
archive.

**Cost.** A few dozen bytes in each checkpoint for every link that was ever removed.

**Test.** `test_epochs_count_on_although_the_other_end_has_lost_its_disk` in tests/virtual/test_removed_links.py.
