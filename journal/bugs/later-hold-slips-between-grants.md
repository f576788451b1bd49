# A later hold slipped between the grants of a long order

**Found by.** Model-run testing of admission.

**How it showed.** An order of 1,000 pairs was told 0.985, and failed after a later one took 6 of the 8 qubits for 10 s.

**Cause.** A one-by-one order gets 256 pairs at a time. Until its next grant is on both disks, the station serves the
next in line. The forecast took that order to start only after the first had ended.

**Fix.** A stored order whose hold outlasts that pause gets no grant until the orders in front have had their last. So
an order can be admitted with no grant, and it then loses its place if its reader leaves. A long order that passes one
which already has its grant counts that one's holds. Charging the later order would have refused work that can simply
wait. A station that keeps the place would need a time-out, and would let the hold slip when messages are lost.

**Cost.** An order that waits has one more sync. A long order can be refused beside a granted hold that might never have
slipped in.

**Test.** tests/virtual/test_lines.py, with slow disks. With quick ones it showed in one seed of six.
