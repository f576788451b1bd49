# A role waited for ever on a socket whose other role had ended

A check of programs saw a run that never ended.

**Cause.** NetQASM's sockets poll with no limit, and know nothing of roles.

**Fix.** A wait with no timeout fails once the other role has ended and nothing of it is left to read. A wait for a pair ends likewise, and both errors name that role.

**Test.** `test_a_role_that_cannot_go_on_ends_at_once_and_says_why` in tests/netqasm/test_sdk.py.
