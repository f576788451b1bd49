# A client that kept reconnecting starved a key order

**Found by.** Model-run testing of the guards.

**How it showed.** With 2 ms of delay, another's order got a fifth of its pairs.

**Cause.** Each reconnection changed the devices' table, and nothing is measured while their tables differ.

**Fix.** Running streams change the table at most once in 16 round trips, after a burst of four.

**Cost.** A stream may stop or resume that much later.

**Test.** tests/virtual/test_lines.py.
