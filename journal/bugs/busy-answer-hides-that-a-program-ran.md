# A program that had run was refused as busy

An independent test of programs repeated a program whose answer had left the node's memory, while the queue was full. The caller was told that nothing was done, tried again, and so applied its gate twice.

**Cause.** Two refusals came before the question of whether the program might have been done.

**Fix.** Every refusal of a waiting program goes through one method, which reports the qubits gone if the program is in doubt.

**Test.** `test_a_program_that_may_have_been_done_is_never_refused` in tests/virtual/test_repeated_programs.py.
