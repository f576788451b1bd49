# A program ran without the earlier one that was given up

An independent test of programs cut a client's connection while an X and then a CNOT on one qubit were waiting. The X timed out, and the CNOT was answered as done. Its target then read the wrong bit, and no error named it.

**Cause.** The client forgot the first request, and queued the release of its qubits behind the programs that were already waiting.

**Fix.** Giving a program up spoils its qubits in every later unanswered program, by the node's own rule: an operation on a qubit that is gone counts as skipped, and its other qubits are gone too. All of them are released.

Putting the release in the place of the request was the first idea. It lost, because the node may have the request already and refuse it as busy, and may refuse the release too. Nobody would hear of either.

The first form of the fix spread the doubt at once. An independent test of it showed that a later program which was then refused lost its sound qubits. The doubt now spreads only when that program's results come.

**Test.** `test_programs_that_wait_behind_one_that_is_given_up_lose_its_qubits` in tests/client/test_programs.py.
