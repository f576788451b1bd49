# A node that had been paused threw out a client as too fast

**Found by.** Model-run testing of the guards.

**How it showed.** A client that sent 5,000 requests a second got `too_fast` after its node was stopped for 4 s.

**Cause.** The rate was reckoned by when lines were read.

**Fix.** It is reckoned by their `now`, which can never count as later than the node's own time. That also covers a cut
connection whose backlog arrives at once.

**Cost.** A client whose clock stands still can save up a burst. The listener's turns bound what that costs others.

**Test.** tests/node/test_dropped_clients.py.
