# An order that only one disk had was acknowledged

**Found by.** The seed search (`overdue --split` 600001717), and then an independent test on real processes, which found the cause.

**How it showed.** Both nodes were killed while an order was being placed, and the peer was removed. The order was then acknowledged, although the peer never had it.

**Cause.** An end that goes on alone takes its own disk for safe, and so took the admission for safe too.

**Fix.** The end remembers how far it knows both disks to reach. While it is alone, it refuses any later order that is still unanswered as `no_such_link`.

**Test.** tests/virtual/test_removal_while_placing.py.
