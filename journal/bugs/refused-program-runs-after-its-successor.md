# A refused program ran after its successor

An independent test of programs broke a connection while a refusal and a later program's results were on their way. The library repeated both, and the first was now done, after the second.

**Cause.** The node forgot the `ref` of a program that it had refused, and never noted that of a busy `operate`.

**Fix.** A refusal is remembered as the answer to its `ref`. The libraries already try again with a new one.

**Test.** `test_a_refused_program_is_not_done_after_its_successor` and its twin for rotations, in tests/virtual/test_repeated_programs.py.
