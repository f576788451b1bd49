# Decimal commas in percentages did not count

**Found by.** Model-run testing of what entlink assumes of its surroundings.

**How it showed.** Beside `97,5%`, the rate `100.000` was read as 100.

**Cause.** The file's decimal mark was worked out with one pattern, and cells were parsed with three others.

**Fix.** scenario/numerals.py has the patterns once, for both. Percentages and grouped numbers count. A comma-separated
file is taken to use points only if none of its numbers has a comma.

**Cost.** None.

**Test.** `test_any_form_of_number_can_settle_the_decimal_mark` in tests/scenario/test_reader.py.
