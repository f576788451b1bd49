# A tiny standing order failed another application's late reads

**Found by.** An independent test of sharing.

**How it showed.** Beside a standing order of one pair, sets of 8 of 20 qubits failed when they were read 60 ms late.

**Cause.** [An earlier fix](first-late-read-fails-others.md) shortened a hand-over whenever another application's grant was open, whether or not that grant needed the qubits.

**Fix.** The station passes over another grant if the two together take at most half of the memory. It never cuts a hand-over below the order's `hold_ms`.

**What is left.** A set of 12 of 20 qubits with a hold of 5 ms is still hurried beside that standing order. A late reader with a long hold is no longer hurried at all.

**Test.** tests/virtual/test_first_late_reads.py. Its first version ordered half a second after the standing order, and failed with the fix too: the lead's plan then gave the pairs only 50 ms.
