# The release of a moved qubit waits for its former link's worker

**Found by.** An independent test of the last fixes to programs, on real processes.

**How it showed.** A hub's client moved one half into the processor, and measured another. The link's worker was then paused. A program that only released the moved qubit was refused as `busy` after 2 s. At 72a7385b it is answered at once, so this is a regression of 1ecce01f.

**Cause.** A moved qubit keeps its pair's ID, so `Routes.movers_for` takes it for a half that is still in its link. `ProgramLine.touched` remembers a lane until its next echo, even if the request there was about another pair and has been answered.

**Fix.** The home remembers which pairs each lane's requests have named since its last echo, and a program waits only for those of its own halves. `movers_for` is gone.
Watching for the answers was not built, as a `release` has none, and a timed `operate` answers long after it is handled.

**Cost.** A lane gets an echo after every 512 pairs, which bounds that memory at 4 kB.

**Test.** `test_a_moved_qubit_is_released_while_its_links_worker_is_paused` in tests/virtual/test_stalled_programs.py.
