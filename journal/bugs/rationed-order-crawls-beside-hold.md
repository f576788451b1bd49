# A rationed order crawled beside a hold

**Found by.** Model-run testing of the fixes to admission.

**How it showed.** With 8 of 20 qubits held, it was told 0.985 and got one pair for each hold.

**Cause.** The fix in one-order-hoards-whole-memory.md made it wait for half of its ration less others' holds,
which never came. Its plan left those holds out.

**Fix.** Its ration is fixed at admission, from what long holds leave, and only rationed holds count against it. Each
round is planned as if others held the rest of the memory.

**Cost.** Such orders need a later deadline.

**Test.** tests/virtual/test_lines.py.
