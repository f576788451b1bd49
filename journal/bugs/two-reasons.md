# One failure had two reasons

**Found by.** Model-run testing of the outcomes.

**How it showed.** A holder that was cut off said `node_unreachable`, and everyone else `deadline`.

**Cause.** The holder and the nodes named the same event differently.

**Fix.** The holder says `deadline` too. One case is left, which no protocol avoids: a holder that is cut off until its
deadline cannot learn of a cancel that others have been told of.

**Cost.** `node_unreachable` no longer tells a program that its node was away. The `Disconnected` event does.

**Test.** `test_a_holder_that_is_cut_off_gives_the_reason_that_the_nodes_do` in tests/virtual/test_retry_or_repeat.py.
