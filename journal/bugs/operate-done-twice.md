# Another application could make a rotation be done twice

**Found by.** Model-run testing of the guards.

**How it showed.** A flip that was repeated with its `ref` was done again, after another application had sent 1,100
operations.

**Cause.** One table of 1,024 operations served all applications.

**Fix.** Each has its own table, and a request that touches no qubit is not put in it. An operation that leaves the
table is noted with its holds, as a range of `ref`s. If one from that range comes, nobody knows whether it was done, so
those qubits are reset and the answer says that they are gone.

**Cost.** A client whose `ref`s do not count upwards can lose a qubit after 1,024 operations within its hold.

**Test.** tests/virtual/test_held_qubits.py, `test_another_application_cannot_make_an_operation_be_done_twice`.
