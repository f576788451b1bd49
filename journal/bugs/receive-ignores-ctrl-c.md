# `entlink receive` ignored Ctrl-C while its output was blocked

**Found by.** Model-run testing of the clients.

**How it showed.** It ran on after four of them.

**Cause.** The exit waited for the lock of `sys.stdout`, which a blocked thread held.

**Fix.** The printer does not use that buffer: see unbuffered-output-drops-pairs.md.

**Cost.** None.

**Test.** `test_receive_ends_on_ctrl_c_although_its_output_is_blocked` in tests/client/test_connectors.py.
