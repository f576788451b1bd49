# An idle node forgot its programs' results

An independent test of programs cut a connection for 13 s with two answers on their way. One measured bit was lost, and 30 coins were tossed a second time.

**Cause.** An application with no qubits lost its remembered answers once the processor had been idle for 10 s. The reasoning was that no repeat could find a qubit, but a program can make its own.

**Fix.** Answers expire as those of `operate` do: after the retention time, and two minutes at least.

**Test.** `test_an_idle_node_remembers_its_answers` in tests/virtual/test_repeated_programs.py.
