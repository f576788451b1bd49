# An application's first late read failed another application's orders

**Found by.** Random mixes with unruly applications (mix 50953), and an expected failure that [an earlier fix](late-reader-fails-others.md) left.

**How it showed.** One application read a set of 16 of 20 qubits at the last moment. Another's order of 8 failed in 111 of 200 lives.

**Cause.** Pairs could wait 200 ms for their reader, and kept their qubits meanwhile. Nothing foretells a first late read, so no chance can allow for it.

**Fix.** The station knows which grants wait. While another pair of applications has one, it ends the hand-over after an eighth of that order's time, or later if the grant leaves part of the memory free.

**What failed.** A late reader and a stalled node look the same to the station, so the least time for a hand-over is a trade. The last column is an order of 600 pairs beside a standing order, while the nodes stall four times for 5 to 80 ms.

| Least time | Failed behind a late reader, of 200 | Lives of mix 50953 that fail, of 16 | Failed by stalls, of 40 |
|---|---|---|---|
| 200 ms, as before | 111 | 13 | 0 |
| 20 ms | 3 | 0 | 38 |
| 50 ms | 8 | 0 | 27 |
| Two margins and 20 ms | 22 | 13 | 0 |
| The margin and 20 ms, as chosen | 8 | 0 | 0 |

**Cost.** A reader that is later than that now loses its own pairs, if another application's tight order waits. `overload`, `crowded` and `fleeting` kept their goodput to within 0.0001, over four seeds.

**What is left.** An order with less time to spare than that least time can still fail. So can one that is admitted after the herald, and before the hold is known to be overdue.

**Test.** tests/virtual/test_first_late_reads.py, and mix 50953 in test_open_mixes.py. The rest is an expected failure in test_unforeseen.py.
