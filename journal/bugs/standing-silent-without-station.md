# No period was reported while the station was down

**Found by.** Model-run testing of the clients.

**How it showed.** A client had resumed a standing order at a restarted node.

**Cause.** Without the link's clock the node could not say when periods end.

**Fix.** The cursor keeps that time, which stands in until the node gives one. With no cursor, or after a reboot, nobody
at that end has it.

**Cost.** None.

**Test.** `test_a_cursor_times_the_periods_while_the_node_has_no_clock` in tests/client/test_sure_outcomes.py.
