# An order between two epochs was refused as `link_noisy`

**Found by.** The seed search, as `turmoil` 400038458.

**How it showed.** A link that had just been found sound refused an order as noisy.

**Cause.** A new fidelity needs a new epoch, and the time in between counted as a trouble of the link.

**Fix.** It no longer does. The lead keeps the request until the epoch has begun, and then judges it. If the order cannot wait so long, or was waiting in a busy node's line, it is refused as `catching_up`. None of 500 lives of that seed fails now.

**What is left.** A standing order can still [lose a period](new-loss-cuts-herald.md) at such a change. That is well within its promise: 20 orders that each met a change missed 1 period in all, where their shares allowed 100.
Waiting for their acknowledgements too was tried, and they then missed 1,075.

**Test.** `test_a_link_refuses_no_order_just_as_its_tests_clear_it` in tests/virtual/test_vouching.py.
