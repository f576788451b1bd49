# An application's patterns stalled a node at each new sender

**Found by.** Model-run testing of the guards.

**How it showed.** 1,000 connections each accepted 256 patterns full of `*`. An order from a new sender stalled the node
for 3 s.

**Cause.** Patterns were limited for each connection, and a new sender is matched against those of all.

**Fix.** Plain names are looked up in a table. The connections of one application share 8,192 `*`, which is five for
each connection that it may have.

**Cost.** An `accept` past that limit is `invalid`.

**Test.** tests/node/test_small_print.py.
