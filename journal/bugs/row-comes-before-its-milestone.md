# A repeat was billed twice although the store had the order

**Found by.** A test on real processes.

**How it showed.** Both ends went back to snapshots within 5 s of the first order after them. A look-up found the order in the store, and its repeat made a new one.

**Cause.** A store named lost IDs only if its milestones were beyond the disks'. A row reaches it seconds before its milestone.

**Fix.** It also compares its last rows with the disks' counts. The end checks that answer against its present counts, as it may have admitted those orders since it asked, and then notes the loss like any other.

**Cost.** Four numbers in each link's note in the store.

**Test.** `test_an_order_that_a_store_has_is_not_repeated_before_its_milestone` in tests/virtual/test_known_losses.py.
