# `entlink receive` took more orders than it read

**Found by.** An independent, model-run test of the fixes to outcomes, on real processes.

**How it showed.** `entlink receive --orders 2` reads one order to its end. A second later two orders come together. Both are acknowledged, and the one that the command does not read fails.

**Cause.** cli/receive.py sets `max_open` once, so an order that ends frees its place. [An earlier entry](../leads-about-receivers.md) took this for unavoidable, but the command knows that it has only one place left.

**Fix.** For its last 16 orders, the command lowers `max_open` before it acknowledges a measured order's last pairs, and as soon as it has any other order's. It also reads every order that gets in before its node knows, so none fails.

**Cost.** A round trip to the node for each of those orders.

**Test.** `test_receive_lets_in_no_more_orders_than_it_has_yet_to_read` in tests/client/test_open_refusals.py, and two in tests/client/test_examples.py.
