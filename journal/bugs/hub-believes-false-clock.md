# A hub's other workers believed a false clock

**How it showed.** A JSON client named its node's clock in `hello`, but read one that was 300 ms behind. On a hub, pairs that last 84 ms came with 370 ms left, on every link that the connection's home did not own.
With a clock an hour behind, those links refused every order as `deadline`. A node of one process saw through the claim at the first `pong`.

**Cause.** Only the home pings a client. It told the other workers of each reading, but not that a reading had belied the claim.

**Fix.** `Ponged` says whether the home still believes the claim. The first `pong` is still the earliest test of it, which the guarantees now say.

**Test.** tests/virtual/test_shared_clocks.py compares the time limits with and without a false claim, for one worker and for three.
