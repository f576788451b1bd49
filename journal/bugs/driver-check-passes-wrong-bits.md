# `driver check` passed drivers that give wrong bits

**Found by.** Model-run testing of the operator's tools.

**How it showed.** It passed drivers that use one stream's bases for all, drop an angle's sign, snap a basis to an axis,
or remember one operation.

**Cause.** Its checks had the same bases in every stream, only positive right angles, and repeats of the latest
operation.

**Fix.** Each stream has its own bases, a new check turns back to a tilted basis, and a repeat follows 31 other
operations.

**Cost.** 288 more pairs.

**Test.** `first_bases`, `unsigned`, `untilted` and `briefly_remembering` in tests/drivers/test_conformance.py.
