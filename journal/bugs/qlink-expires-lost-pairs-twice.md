# qlink expired lost pairs twice, and so ended a success with an error

**Found by.** An independent test of the connectors, on real processes.

**How it showed.** After a restart of the receiver's node, a fulfilled request ended with `EXPIRE`, which its requester takes for a failure.

**Cause.** Both ends had lost one batch. The adapter expired it as lost, and again when the other end's report came as a void, which can be after the last pair.

**Fix.** Each pair is expired once. The adapter leaves out of a void what this end has lost itself.

**Test.** `test_a_late_void_of_pairs_that_this_end_has_lost_too_ends_no_request`.
