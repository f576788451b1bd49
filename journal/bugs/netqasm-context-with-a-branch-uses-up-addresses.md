# An EPR context uses up addresses if a branch or loop in it measures a qubit

**Found by.** An independent test of the last fixes to programs, on real processes.

**How it showed.** Each context measured its pair, and then another qubit under `if_eq` or in a `loop`. After a few rounds the role failed with "Virtual address 5 is outside the unit module". The case with `if_eq` also fails in 0.4.0.

**Cause.** `Builder._has_freed` gives up at any `qfree` that a branch can skip, whichever qubit that frees.

**Fix.** It looks only at the commands that free the context's own qubit.

**Test.** Two cases of `test_rounds_use_up_no_registers_or_addresses` in tests/netqasm/test_futures_and_rounds.py.
