# A hub measured a half whose release it had confirmed

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** The worker that had the link was paused for 0.1 s. A program released the half and was answered, and a later `measure` still gave a bit.

**Cause.** The worker that runs programs only posts `ReleaseHalves`. The link's worker could read the client's lane before that message.

**Fix.** The board counts the releases that were posted to each worker. A worker that is behind reads them before any client's bytes. A release could then overtake an earlier `measure`, so it now waits for that at its home, as a move does. Holding the answer until the link's worker confirms was not built: it would make every release wait for a paused worker.

One gap remains, from reading. If a flood has filled the socket to a paused worker, the last releases are still with their sender, and a request can get in before them. The virtual cluster does not read ahead.

**Test.** tests/runtime/test_released_halves.py, and `test_a_release_waits_for_an_earlier_measurement_of_its_half` in tests/virtual/test_stalled_programs.py.
