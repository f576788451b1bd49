# A new application read a removed namesake's outcomes

**Found by.** an independent test of upgrades and edits

**How it showed.** `open_orders` named the former application's order, and `resume` handed over its bases and bits.

**Cause.** An application was only its name.

**Fix.** Each added application gets a generation, which the order's record keeps. [Generations](../application-generations.md)
has the design. Qubits in the processor had the same hole, and are freed before the newcomer's first program.

**Cost.** About 165 bytecodes an order, or 0.4%.

**Test.** `test_a_namesake_reaches_none_of_their_orders_and_keeps_its_own` and `test_a_namesake_finds_none_of_their_qubits` in
tests/virtual/test_removed_applications.py, and the drill `removals`.
