# A `restart` that was terminated left its node drained

**Found by.** Model-run testing of the operator's tools.

**How it showed.** After SIGTERM or SIGHUP, the node refused every order for good.

**Cause.** Only Ctrl-C raised the exception on which the drain is undone.

**Fix.** While a command works on a node, those signals end it in the same way. SIGKILL still leaves the drain, which
`status` shows.

**Cost.** None.

**Test.** `test_a_restart_that_a_signal_ends_leaves_no_drain` in tests/runtime/test_draining.py.
