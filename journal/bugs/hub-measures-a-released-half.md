# A hub measured a half whose release it had confirmed

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** The worker that had the link was paused for 0.1 s. A program released the half and was answered, and a later `measure` still gave a bit.

**Cause.** The worker that runs programs only posts `ReleaseHalves`. The link's worker could read the client's lane before that message.

**Fix.** The board counts the releases that were posted to each worker. A worker that is behind reads them before any client's bytes. A release could then overtake an earlier `measure`, so it now waits for that at its home, as a move does. Holding the answer until the link's worker confirms was not built: it would make every release wait for a paused worker.

## A full socket, and a move

A reading found a gap. If a flood has filled the socket to a paused worker, the last releases are still with their sender, and a request can get in before them.
No real run showed it, probably because the sender refills the socket while the worker reads the flood. The virtual cluster shows it if the sender's writes are kept back.
A `move` had the same mistake with no flood: after a second the program calls the half gone, and the board did not count moves.

`Takings` now counts both, also by application. A worker that cannot read all of an application's takings closes the connection that sends its `operate`, and the library asks again.
An error would be false for the repeat of a request that was done. A waiting request would have to hold up its connection's later ones, with no bound if the sender is paused too.
The virtual cluster now reads ahead as real workers do, so the search covers that code. One application in 511 shares another's count, and may then reconnect needlessly.

`test_a_half_that_a_program_has_called_gone_gives_no_bit` shows both cases.

**Test.** tests/runtime/test_released_halves.py, and `test_a_release_waits_for_an_earlier_measurement_of_its_half` in tests/virtual/test_stalled_programs.py.
