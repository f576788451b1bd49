# A repeated `entlink reserve --id` exited with 1

**Found by.** A test on real processes.

**How it showed.** With no `--start`, the repeat was refused as `id_in_use`, although its window held.

**Cause.** Each run took a new start from the clock, and so asked for another window.

**Fix.** With an ID and no start, the command takes the start of that ID's open window, if there is one. Other terms are still refused.

**Cost.** One more question to the node.

**Test.** `test_the_command_that_reserves_can_be_repeated` in tests/client/test_windows.py.
