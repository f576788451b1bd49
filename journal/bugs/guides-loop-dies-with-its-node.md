# The guide's loop died if its node was down for long

**Found by.** A test on real processes.

**How it showed.** The guide says that `loop.py` carries on across a restart of either node. If its node went during `measure` and stayed away for over 5 s, it died of `NodeUnreachable`, and its standing order stayed booked.

**Cause.** Neither it nor `bob.py` caught that error, as `examples/sensing.py` does.

**Fix.** Both now skip that set.

**Cost.** None.

**Test.** tests/test_guides_loop.py. The case was also repeated on real processes, with the node down for 7 s.
