# `sys.exit()` cancelled a key order

**Found by.** Model-run testing of the clients.

**How it showed.** A SIGTERM handler's exit cancelled the order, unless a `with` block was open.

**Cause.** The exit handler guessed from `sys.last_value` whether an exception had ended the program, and `SystemExit`
does not set it.

**Fix.** Nothing is guessed: only `close()`, or the normal end of a `with` block, cancels a measured or standing order.

**Cost.** A script that ends without closing its client leaves such an order open until its deadline.

**Test.** `test_an_exit_without_closing_leaves_a_measured_order_running` in tests/client/test_lifetime.py.
