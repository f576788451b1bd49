# A ditto mark hid the rows below it

**Found by.** Model-run testing of what entlink assumes of its surroundings.

**How it showed.** `init` exited 0 with two of four links, and `apply` removed the other two.

**Cause.** A cell that begins with a quote runs on to the next quote or the end of the file, and nothing looked at extra
columns.

**Fix.** A quote that is open at the end of the file is an error with its row. So is a cell of several lines that is cut
into cells with a number among them, which is what two ditto marks make. Two leads had the same mistake of ignoring in
silence, and are errors too: a heading that is nearly an optional column's name, and `Faults.csv`.

**Cost.** A note of several lines that has a bare number between commas must be reworded.

**Test.** `test_an_open_quote_hides_no_row` in tests/scenario/test_reader.py.

**What else was tried.** `csv.reader(strict=True)` was ruled out by reading: it takes two ditto marks for one valid
cell, and refuses a typed note such as `"old" fibre`.
