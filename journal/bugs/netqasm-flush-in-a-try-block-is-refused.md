# A flush inside `try_until_success` was refused

**Found by.** An independent test of the fixes to groups and NetQASM.

**How it showed.** The role failed with the error for a flush inside a loop.

**Cause.** The SDK's try block sets the earlier commands aside, as a loop does, and only puts them back. The check of 59062d58 took that for an open loop.

**Fix.** The block does nothing. A flush in it thus runs the earlier commands first.

**Test.** `test_a_flush_inside_a_try_block_runs_all_that_came_before`.
