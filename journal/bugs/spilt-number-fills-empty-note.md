# `1,500` was read as 1 where its row had no note

**Found by.** Model-run testing of the fixes to the operator's tools.

**How it showed.** All rows were equally long.

**Cause.** Only a longer row, or a cell like `000`, was suspected.

**Fix.** Three digits in a column that has words in other rows are suspected too.

**Cost.** A true `20,101` there must be written `20.0,101`.

**Test.** `test_a_number_that_spills_into_a_column_of_notes_is_refused` in tests/scenario/test_reader.py.
