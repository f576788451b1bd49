# A refused program destroyed a departed client's qubits

An independent test of programs asked for a state of 13 qubits, beside 20 that a closed client had left. The program was refused, and one of the 20 was gone.

**Cause.** The node made room before the processor had judged the program.

**Fix.** Room is made together with the moves, and so after the same check.

**Test.** `test_a_refused_program_displaces_no_qubit_of_a_departed_client` in tests/virtual/test_repeated_programs.py.
