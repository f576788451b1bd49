# An `unconfirmed` order stayed open after a late acknowledgement

**Found by.** Reading the code.

**How it showed.** Only in the code: it was not filed again until the next epoch.

**Cause.** An order that is taken from the archive had no time for its deadline, which so never passed.

**Fix.** It is known to have passed, as the order would not otherwise have been filed.

**Cost.** None.

**Test.** The last test of tests/link/test_broken_catch_ups.py.
