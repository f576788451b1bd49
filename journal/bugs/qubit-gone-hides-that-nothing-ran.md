# `QubitGone` could mean that none of a program ran

An independent test of programs named a qubit whose earlier program had timed out, beside a sound one. `QubitGone` named only the first, but the gate on the second was never sent.

**Cause.** The handle raised `QubitGone` inside the `with` block, and a block that raises sends nothing. The same error from leaving the block means that the rest has run.

**Fix.** The program is sent, and its results go through the rule for [programs that were given up](program-overtakes-one-that-was-given-up.md).

**Test.** `test_a_program_that_names_a_qubit_in_doubt_still_runs_the_rest` in tests/client/test_programs.py.
