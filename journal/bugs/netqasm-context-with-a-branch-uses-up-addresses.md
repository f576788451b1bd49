# An EPR context uses up addresses if a branch or loop in it measures a qubit

**Found by.** An independent test of the last fixes to programs, on real processes.

**How it showed.** Each context measured its pair, and then another qubit under `if_eq` or in a `loop`. After a few rounds the role failed with "Virtual address 5 is outside the unit module". The case with `if_eq` also fails in 0.4.0.

**Cause.** `Builder._has_freed` gives up at any `qfree` that a branch can skip, whichever qubit that frees.

**Still open.** No fix has been tried. It could look only at the command that frees the context's own qubit.

**Test.** `test_a_context_that_measures_another_qubit_uses_up_no_addresses` in tests/netqasm/test_open_futures.py is a strict expected failure, with a control.
