# A copy of a future was no future

**Found by.** An independent test of the fixes to groups and NetQASM.

**How it showed.** `copy.copy(m)` raised before the flush, and gave a plain `int` after it.

**Cause.** `copy` fell back on `_Future.__reduce__` (59062d58), which reads the value.

**Fix.** `_Future.__copy__` makes another future with the same fields.

**Test.** `test_a_copy_of_a_future_is_a_future`.
