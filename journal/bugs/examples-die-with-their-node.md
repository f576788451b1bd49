# Two examples ended if their node was down for a measurement

**Found by.** Model-run reading of the examples.

**How it showed.** It was shown only with a mock client: `NodeUnreachable` ended sensing.py and chsh.py, with all their
readings.

**Cause.** They did not catch it.

**Fix.** They pass over that block.

**Cost.** None.

**Test.** `test_an_example_outlasts_a_node_that_is_down_for_a_measurement` in tests/client/test_connectors.py.
