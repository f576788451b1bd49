# An application that an earlier file had removed kept its orders

**Found by.** an independent test of the fixes to secrets and take-over

**How it showed.** After `app add`, the earlier `network.json` was put back and reloaded. The application's order ran on, and a later namesake read its outcomes.

**Cause.** `last_generation` went back with the file. The node took the application for one that it had yet to hear of, and its number was given out again.

**Fix.** The first folder keeps the numbers in `generations.json` too, and raises the file's at each edit, export, reload and `entlink up`.
That covers each application's own number, as a successor would otherwise become its removed namesake again.
An application that an earlier file names without a token gets a new number with its new token.

**Test.** `test_an_earlier_file_takes_no_generation_back` and `test_an_earlier_file_does_not_bring_a_removed_application_back` in tests/runtime/test_generations.py.
