# `stop` could miss a node that was just starting

**Found by.** reading, while mending `restore`

**How it showed.** Not seen on a running network. The node would have served after `stop` had succeeded.

**Cause.** Its starter looked for the hold before the node took its lock, and `stop` looked for the lock in between.

**Fix.** The node looks again once it has its lock.

**Cost.** None.

**Test.** `test_a_node_that_was_stopped_as_it_was_started_does_not_serve` in tests/runtime/test_containment.py.
