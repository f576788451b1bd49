# A slow reader's tight orders failed far more often than stated

**Found by.** Random mixes with unruly applications: 261996, 9100125, 9100177 and 50876.

**How it showed.** An application took its pairs up to 20 ms late, and ordered one within 35 ms. In two mixes, 20 of 288 and 24 of 525 admitted orders failed.

**Cause.** I expected late hand-overs, but nearly all of those orders never had a herald. A slow reader gets a wide margin. Halves that are too old for it keep their qubits until their cut-off, and on a fast link they filled the memory for longer than the order could wait.

**Fix.** The plan has the station empty the memory first, if refilling it is quicker than the margin and the order has no time for both. The two mixes now lose 1 of 332 and 1 of 561.

**Refusals.** Mix 50876 still denied such a reader its share in 3 of 16 lives. The plan counted its lateness twice, once for the pairs and once for the answer. Dropping the second count for everyone failed: an application that is 8 ms away then lost 146 of 247 admitted orders, against 11 of 107.
Distance is steady and lateness is not, so the second count is now dropped only if a slow hand-over takes twice the usual time. None of 32 lives fails now, though the reader gets only about 6% more orders.

**What is left.** Nothing times how late an application saves measured pairs. In mix 9100177, one that delays a tenth of its blocks by up to 190 ms loses 12% of its own 50 ms orders, and is told 0.95. It is an expected failure in tests/virtual/test_open_mixes.py. Two attempts failed, over 8 lives with 5,704 such orders.

| | Admitted | Failed | Failures stated |
|---|---|---|---|
| As it is | 5,704 | 610 | 270 |
| The saving of an order's last pairs counts as a lag (51feb2d2) | 5,059 | 546 | 239 |
| Its own failures stop its measured orders for a while (048e12c2) | 1,913 | 204 | 80 |

Both only refuse more, and 11% of the admitted orders fail in each row. The delays are independent, so no recent sample foretells the next.
The true chance is about 0.89, which is under the orders' confidence. So a true answer would refuse them all, and the link would never see the application get better.

**Test.** `test_stale_halves_keep_no_slow_reader_s_tight_order_waiting` in tests/virtual/test_retiming.py.
