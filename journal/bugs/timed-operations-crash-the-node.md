# Timed operations crashed a node whose memory was silent

**Found by.** A test of the clients on real processes.

**How it showed.** With the station paused, the 1,025th unanswered call with `after_ms` made the node exit with `StopIteration`.

**Cause.** A timed request gave up its place when it was due, and then waited for the device with no bound. The memory of requests found no answered one to forget.

**Fix.** A timed request keeps its place among the 32 until it is answered.

**Cost.** A place is taken for one more round trip to the memory.

**Test.** `test_a_timed_request_keeps_its_place_until_the_device_has_answered` in tests/node/test_limits.py.
