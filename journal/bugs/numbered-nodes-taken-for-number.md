# Nodes `101` and `023` were refused as one number

**Found by.** Model-run testing of the fixes to the operator's tools.

**How it showed.** A file with a column of years was refused.

**Cause.** The search for split numbers also looked at names.

**Fix.** It counts only in columns that are read as numbers.

**Cost.** None.

**Test.** `test_names_that_are_numbers_are_not_joined` in tests/scenario/test_reader.py.
