# Later holders took a standing order's share

**Found by.** Model-run testing of admission.

**How it showed.** 70 of 800 periods were missed, with 8 stated.

**Cause.** An order's holds were costed with the memory as it is at the order's end.

**Fix.** Pairs one by one are costed beside the holds at their start as well.

**Cost.** More holders are refused as `qubits`.

**Test.** tests/virtual/test_lines.py.
