# Later holders took a standing order's share

**Found by.** Model-run testing of admission.

**How it showed.** 70 of 800 periods were missed, with 8 stated.

**Cause.** An order's holds were costed with the memory as it is at the order's end.

**Fix.** Pairs one by one are costed beside the holds at their start as well.

**Cost.** More holders are refused as `qubits`.

**Test.** tests/virtual/test_lines.py.

A random mix (`benchmarks/policy/lines.py`, seed 1098) then showed the same for an order's own holds, as 14 pairs on four
qubits end with only two held. They are now costed at their fullest, and that seed is a test.
