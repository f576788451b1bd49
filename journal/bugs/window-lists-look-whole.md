# A list of windows looked whole, and showed one of a removed link as served

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** `entlink windows`, from which windows are charged, listed none of one and exited with 0 while the link's nodes were down. A window whose link had left with both nodes showed as ended only until its own end had passed.

**Cause.** The command never asked what the store knows of each link. It compared a window's end with its own clock.

**Fix.** It uses the store's one rule for `complete`, as the other lists do. A window of a removed link is cut short if it outlasts the link's records.

**Test.** The last tests on lists in tests/client/test_windows.py.
