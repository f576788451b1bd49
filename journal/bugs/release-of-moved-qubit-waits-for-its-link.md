# The release of a moved qubit waits for its former link's worker

**Found by.** An independent test of the last fixes to programs, on real processes.

**How it showed.** A hub's client moved one half into the processor, and measured another. The link's worker was then paused. A program that only released the moved qubit was refused as `busy` after 2 s. At 72a7385b it is answered at once, so this is a regression of 1ecce01f.

**Cause.** A moved qubit keeps its pair's ID, so `Routes.movers_for` takes it for a half that is still in its link. `ProgramLine.touched` remembers a lane until its next echo, even if the request there was about another pair and has been answered.

**Still open.** No fix has been tried. Only an unanswered request about the same pair needs to hold a release up.

**Test.** `test_a_moved_qubit_is_released_while_its_links_worker_is_paused` in tests/virtual/test_open_releases.py is a strict expected failure, with a control.
