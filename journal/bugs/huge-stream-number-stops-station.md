# A stream number above 2^63 stopped the station

**Found by.** The suite: seven seeds of `test_a_link_works_again_after_any_commands`. No node sends such a number.

**Cause.** The station's counts were packed into signed 64-bit arrays to save memory, and a message can hold a larger number.

**Fix.** `StreamCounts.add` caps the number. At worst later streams count as forgotten, which is the safe side.

**Cost.** None.

**Test.** That test, in tests/simulator/test_extremes.py.
