# A busy partner kept the other end from its half

An independent test of programs kept one end working on a state of eleven qubits. The other end could neither measure its half nor run any program, and lost its qubits after 5 s.

**Cause.** A program waited while its state was in use, and nothing noted that. The busy end began its next program in the same step in which it ended the last.

**Fix.** Programs that wait for a state stand in one line across all processors. One that waits for a reservation leaves the line, or it would hold up the very program that has the reservation. An application's other programs still stand behind its first, which now waits for only one program of each rival.

**Test.** `test_a_state_goes_to_the_programs_that_want_it_in_turn` in tests/simulator/test_processor.py.
