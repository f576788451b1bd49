# A resumption skipped a period

**Found by.** Model-run testing of the clients.

**How it showed.** A program died between getting a set and saving it. That period was never reported to its successor.

**Cause.** A set is acknowledged as it is handed over, and the client skipped to the node's period.

**Fix.** The periods between come as missed and in doubt.

**Cost.** None.

**Test.** `test_periods_between_a_cursor_and_the_nodes_come_as_missed` in tests/client/test_sure_outcomes.py.
