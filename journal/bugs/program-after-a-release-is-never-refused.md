# A program behind a release was never refused

**Found by** an independent test of hubs with a paused worker.

**How it showed.** A program with a half at a paused worker got no answer. The call timed out, and its other qubits were lost.

**Cause.** After a `release` or `operate`, the home keeps a program until that lane answers an echo. That wait had no limit.

**Fix.** After 2 s the home has the processor's worker refuse the program. The home cannot refuse it alone: `busy` says that nothing was done, and only that worker knows a repeat.

**Test.** `test_a_program_behind_a_rotation_is_refused_too_unless_it_is_a_repeat` in `tests/virtual/test_stalled_workers.py`.
