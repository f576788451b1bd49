# A warm memory kept an untested link noisy

**Found by.** The seed search: `turmoil` 9300313.

**How it showed.** After a restart of all its parts, a key order on a link with one qubit stood still for 9 s.

**Cause.** The link vouched for nothing, but served an order that asked for no fidelity. That left the memory warm, so the only qubit was
nearly always full, and a sample had about 10 test pairs. A noisy link emptied its memory only once no order had used it for 5 s.

**Fix.** At the greatest loss an idle memory is emptied after the next sample. Its pairs would be discarded when the loss changes anyway.

**Cost.** Meanwhile an order that asks for no fidelity may find the memory cold.

**Test.** `test_an_untested_link_keeps_no_memory_warm` and the one after it, in tests/virtual/test_vouching.py.

## The running sample was still slow

The search later found key orders that missed deadlines of 30 s: `turmoil` 83300954 and 122002097, and `mixed --split` 137000021. We had put that down to
the time that test pairs take. But the traces showed the same cause. The warm memory starved the first sample, which ran to its limit of 15 s. The station
concluded that few pairs expire, and so took a share of the attempts for another 15 s.

Now no plan keeps the memory warm while the link vouches for nothing. These are the waits of 100 seeds, at 20 pairs a second and a fidelity of 0.93, with one such order.
They were the same for one qubit and for eight.

| | Median | Nine in ten | Longest |
|---|---|---|---|
| Before | 31 s | 31 s | 31 s |
| After | 9 s | 10 s | 18 s |

The samples and the evidence that vouches are as they were. The test is `test_an_order_that_asks_for_no_fidelity_slows_no_test`.

## An untested tunable link served nothing

A tunable link keeps to settings whose pairs are entangled, and with the greatest loss it found none. So it refused even the orders that ask for no fidelity, which a fixed link serves
(`standing` 9161083, `mixed --split` 200114059). It is now planned as a fixed link until it is tested. We added a restart of all parts to 416 of the search's cases, most of them tunable:
9 failed with `slow_recovery` before, and none does now. The test is `test_an_untested_tunable_link_serves_only_orders_that_ask_for_no_fidelity`.

## What is left

An order is refused if it comes in the 5 ms between the untested epoch and the next (`turmoil --split` 91500692). The lead cannot simply keep it waiting, as a new epoch may take it for unanswered.
That has an expected failure in tests/virtual/test_vouching.py.
