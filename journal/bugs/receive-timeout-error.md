# `receive` raised an error that was no `EntlinkError`

**Found by.** Model-run testing of the clients.

**How it showed.** A time-out was the built-in `TimeoutError`.

**Cause.** It had no class of its own.

**Fix.** `NoOrder` is both.

**Cost.** None.

**Test.** `test_waiting_in_vain_for_an_order_is_an_error_of_both_kinds` in tests/client/test_lifetime.py.
