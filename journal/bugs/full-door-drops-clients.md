# A paused worker's full door dropped other clients

**Found by.** A reading of the [streams between workers](../streams-between-workers.md).

**How it showed.** Once 4,096 lanes waited for a paused worker, each further client that asked something of it lost its whole connection.

**Cause.** The kernel's queue at the worker's socket was full, and the home took that for a failure of the lane.

**Fix.** The lane waits unconnected, with its requests under the usual limits. The home tries each full door every 20 ms.

**Cost.** If such a client leaves first, its unanswered requests for that worker are dropped, as they were before. Keeping them would let clients that come and go use up the home's descriptors.

**Test.** `test_a_lane_waits_for_room_at_a_paused_workers_door` in tests/runtime/test_worker_streams.py.
