# The commands kept the latest void to themselves

**Found by.** Model-run testing of the clients.

**How it showed.** Void pairs stayed in the output as good.

**Cause.** A run was held back in case it grew, and voids were read only with a block or the outcome.

**Fix.** Each is printed within 0.1 s, and again if it grows. After a failure the command waits for late ones, and names
the pairs that the other end never confirmed.

**Cost.** After a failure, a command can take 5 s longer to exit.

**Test.** `test_a_void_is_printed_while_no_block_comes` in tests/client/test_connectors.py.
