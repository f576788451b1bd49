# A full CPU ignored windows

**Found by.** Reading the manual, which said so, and then a virtual run.

**How it showed.** Beside eight floods on one slow CPU, a window of 40% lost half of its nine orders a second as `cpu`.

**Cause.** When CPU time is short, flows take turns by their weights. A window's owner was one flow of nine.

**Fix.** An order that names an open window has a higher weight in those turns, so that the window has its part of what its link gets (`node/service/window_turns.py`). Letting it skip the turns was not built, as a window for 800 single pairs a second could then take a whole machine from its other links.

**Cost.** The floods got 12% fewer orders, which is what the window gained. A burst of over three orders can still be refused, which left 3 to 6% in that run.

**Test.** `test_a_window_keeps_its_part_of_a_full_cpu` in tests/virtual/test_calendar_of_windows.py.
