# `entlink receive --orders 1` exited 0 though it was denied

**Found by.** Model-run testing of the clients.

**How it showed.** Its application was removed during the last order. It printed a traceback and no outcome, and exited 0.

**Cause.** A reading thread kept only an `OSError` for the main thread, which by then only joined its readers.

**Fix.** It keeps any `EntlinkError` too.

**Cost.** None.

**Test.** `test_receive_fails_if_it_is_denied_during_its_last_order` in tests/client/test_connectors.py.
