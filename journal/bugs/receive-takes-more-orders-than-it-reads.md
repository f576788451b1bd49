# Open: `entlink receive` takes more orders than it reads

**Found by.** An independent, model-run test of the fixes to outcomes, on real processes.

**How it shows.** `entlink receive --orders 2` reads one order to its end. A second later two orders come together. Both are acknowledged, and the one that the command does not read fails.

**Cause.** cli/receive.py sets `max_open` once, so an order that ends frees its place. [An earlier entry](../leads-about-receivers.md) took this for unavoidable, but the command knows that it has only one place left.

**Fix.** None has been tried. The command could call `accept` again whenever an order ends, with a `max_open` that is one lower. That would leave only the moment before the node hears of it.

**Test.** `test_receive_lets_in_no_more_orders_than_it_has_yet_to_read` in tests/client/test_open_refusals.py is a strict expected failure.
