# A refusal beside an absent key order said cold

**Found by.** Model-run testing of admission.

**How it showed.** The retry time was 2 ms, with 50 minutes to go.

**Cause.** Admission went by what was booked, and the explanation by the present pace.

**Fix.** Both go by the lines.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
