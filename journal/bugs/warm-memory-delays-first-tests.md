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

The search can still find a `slow_recovery` after a restart of all parts, in two ways. Each has an expected failure in tests/virtual/test_vouching.py.

- An untested tunable link serves no order at all, and at 200 pairs a second an unlucky first sample takes it past the second (`standing` 9161083).
- The order comes in the 5 ms between the untested epoch and the next (`turmoil --split` 91500692). The lead cannot simply keep it waiting, as a new epoch may take it for unanswered.
