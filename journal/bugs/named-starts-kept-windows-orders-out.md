# Sets with named starts kept a window's orders out

**Found by.** A test on real processes, and then virtual runs.

**How it showed.** Beside a flood of large sets with named starts, 2 to 11% of a window's sensing orders were refused for `queue`. It was 15% if the flood was the owner's own.

**Cause.** Such a set spared time for the window like any other order, but nothing could use it. And no flow was ever limited for keeping its own orders out.

**Fix.** A window's order passes a set with a named start as it passes any order. A window counts as a flow of its own when blame is given, and is never blamed.

**Test.** `test_a_windows_orders_pass_sets_that_name_their_start` in tests/virtual/test_calendar_of_windows.py.
