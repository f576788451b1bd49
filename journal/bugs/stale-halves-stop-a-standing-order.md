# Stale halves stopped a standing order for good

**Found by.** The seed search: 71000127 of `standing` failed as `share_overstated`. Release 0.4.0 passes that life, but failed 1 of 24 other lives of the same case.

**How it showed.** In the shrunk case, a standing order with a late reader got 161 sets, and none in its last 39 periods.

**Cause.** The late reader had widened the margin for hand-overs to 38 ms of the pairs' 39.5, so a set's six pairs had to come within 1.4 ms.
An empty memory nearly always makes them that fast. When it did not, the memory filled with halves that were too old to bind but kept their qubits for 41 ms.
They then expired a few at a time, so too few qubits ever attempted together. The turn lasted a whole period, and the station
emptied the memory only when the cut-off changed, which it then never did.

**Fix.** After a turn that brought no set, the station also asks whether old halves hold the next one up, and empties the memory if so.
The order's share already assumed that. Of 72 lives of the case, 18 failed before and none after.

**Wrong guess.** The shrunk case keeps a `rekey`, but that comes 34 s before the sets stop.

**Test.** tests/virtual/test_stale_memory.py. Each of its four lives fails without the fix.
