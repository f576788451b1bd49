# An application that an earlier file had removed kept its orders

**Found by.** an independent test of the fixes to secrets and take-over

**How it showed.** After `app add`, the earlier `network.json` was put back and reloaded. The application's order ran on, and a later namesake read its outcomes.

**Cause.** `last_generation` went back with the file. The node took the application for one that it had yet to hear of, and its number was given out again.

**Fix.** At first the first folder kept a second copy of the numbers, and raised those of the file. In [the present design](../application-generations.md) they are only in `generations.json`.

**Test.** `test_an_earlier_file_takes_no_generation_back` in tests/runtime/test_generations.py.
