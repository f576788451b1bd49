# A qlink request ended seconds after its `max_time`

**Found by.** A test of the clients on real processes.

**How it showed.** The node hung while the adapter measured a stored pair. A request of 500 ms failed after 5,024 ms, as `EXPIRE`.

**Cause.** Only the client's `timeout_s` bounded the measurement.

**Fix.** The adapter waits until the pair falls below its minimum, or until just before the deadline. A request that is held up until then fails as `TIMEOUT`.

**Cost.** None.

**Test.** `test_a_silent_node_is_awaited_only_while_its_answer_can_count` in tests/client/test_qlink_troubles.py.
