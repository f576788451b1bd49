# Pairs that were called lost starved other orders

**Found by.** Model-run testing of the guards.

**How it showed.** Half of another application's orders failed.

**Cause.** Lost pairs were made up at their order's rank, without limit.

**Fix.** A queued order keeps its place only for the pairs that it was admitted with. It makes up the rest in the
link's gaps.

**Cost.** On a full link, a measured order with a deadline of up to 5 s may not make up its losses.

**Test.** tests/virtual/test_lines.py.
