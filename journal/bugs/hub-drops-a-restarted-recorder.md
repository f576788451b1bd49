# A hub that had been paused dropped a restarted recorder

**Found by.** The seed search.

**How it showed.** The recorder was denied once, and dialled again.

**Cause.** A worker could read a dead recorder's greeting after its successor's, and kept the one that it read last.

**Fix.** The worker that passes a greeting on says when its connection was made, and the later connection stays.

**Cost.** None.

**Test.** `test_a_recorder_that_restarts_while_a_node_is_paused_is_not_turned_away` in tests/virtual/test_recording.py.
