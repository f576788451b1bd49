# A full pipe on standard error stopped a node

**Found by.** reading, during model-run testing of what entlink assumes of its surroundings

**How it showed.** A part that logs to a pipe that nobody reads blocked once it was full.

**Cause.** Lines were written on the event loop, with a blocking call.

**Fix.** They are written only while there is room.

**Cost.** Lines are lost while the pipe is full, and one may be cut short.

**Test.** `test_a_log_that_nobody_reads_stops_no_part` in tests/runtime/test_containment.py.
