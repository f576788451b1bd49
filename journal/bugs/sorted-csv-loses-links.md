# Rows that were sorted above the header were dropped

**Found by.** Model-run testing of the fixes to the operator's tools.

**How it showed.** `apply --yes` removed those links, and their nodes.

**Cause.** Any row above the header was taken for a title.

**Fix.** One that fills most columns, with a number among them, is an error.

**Cost.** None.

**Test.** `test_rows_that_were_sorted_above_the_header_are_not_taken_for_a_title` in tests/scenario/test_reader.py.
