# A hub confirmed an `accept` that it then refused

**Found by.** A test on real processes.

**How it showed.** Of 40 receivers that started together, 32 fitted their application's wildcards. Up to 38 were told `ok`, and the excess got no orders.

**Cause.** Each worker counted wildcards by itself, and a worker's answer to a bulletin counted as consent.

**Fix.** Only a connection's home decides, by counts that all homes keep on the shared board. The other workers hear only of an `accept` that it has granted.

**Cost.** Two homes that reach the limit in the same microseconds can both refuse.

**Test.** `test_an_applications_wildcards_are_counted_over_the_whole_node` in tests/virtual/test_hub_as_one_node.py.
