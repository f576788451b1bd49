# An unquoted `2,000` was read as 2

**Found by.** Trying a lead from model-run testing of the CSV files.

**How it showed.** In a hand-written file with a column of notes, `000` became the note.

**Cause.** Only cells beyond the header's width were refused.

**Fix.** A row is refused if a number lands in an unread column, two cells before it could be one number, and either the
row is longer than another or the second cell is like `000`.

**Cost.** A true `20,007` before such a column must be written `20.0,007`. In a file whose rows are all as long as its
header, `2,500` cannot be told from 2 and a note.

**Test.** `test_a_number_that_spills_into_a_column_of_notes_is_refused` in tests/scenario/test_reader.py.
