# A paused client that was fetching an ended order's pairs was taken for dead

**Found by.** Model-run testing of the fixes to outcomes.

**How it showed.** Its node restarted. After the retention time its pairs were void at the other end, though it had them.

**Cause.** Such a client reads without holding, and the node tested only the first holder's lifeline.

**Fix.** The record notes the last client that has read on at the requester's end.

**Cost.** One more sync for each such client.

**Test.** `test_a_successor_that_is_paused_while_it_reads_the_rest_is_waited_for` in tests/virtual/test_last_words.py.
