# `explain` and `refusals` denied a removed link's orders

**Found by.** Model-run testing of the operator's tools.

**How it showed.** `explain` exited 2 for a removed node's order, and `refusals` said that there had been none.

**Cause.** `explain` asked only present neighbours, and a link's tally went with it.

**Fix.** [A removed link stays the same link](removal-leaves-sets-unvoided.md). Its tally is reported as long as the
node runs. `explain` also asks former neighbours, which the network file lists.

**Cost.** None.

**Test.** `test_its_refusals_and_failures_are_still_reported` in tests/virtual/test_settling_removed_links.py, and
tests/runtime/test_removals.py.
