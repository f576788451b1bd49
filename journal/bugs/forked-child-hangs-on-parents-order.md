# A forked child hung on its parent's order

**Found by.** Model-run testing of the fixes to the client.

**How it showed.** `next(order)` in the child never returned.

**Cause.** A closed client now waits for its cancels to be recorded, and the child's copy counted as still closing.

**Fix.** The child's copy is closed, with nothing to wait for.

**Cost.** None.

**Test.** `test_a_forked_child_keeps_no_client_alive_and_cannot_use_one` in tests/client/test_lifetime.py.
