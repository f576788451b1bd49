# `entlink windows` listed a removed link's window as live

**Found by.** A test on real processes.

**How it showed.** After a link was removed with both its nodes, its window had no `ended`.

**Cause.** Only an end could end a window, and none was left.

**Fix.** The command compares the window's count of removals with the network's.

**Cost.** None. Once such a window's time is over, it is listed with no reason, as the time of the removal is not known.

**Test.** tests/client/test_windows.py.
