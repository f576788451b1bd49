# A waiting call slept through its window or its start

**Found by.** Tests on real processes.

**How it showed.** A call missed a window of 2 s that it had awaited for 51 s. A standing order woke after its named start.

**Cause.** A pause grew with the wait, and only the deadline bounded it.

**Fix.** A window's start is kept exactly, and a pause takes at most half of the time until a named start.

**Cost.** None.

**Test.** tests/virtual/test_waiting_calls.py.
