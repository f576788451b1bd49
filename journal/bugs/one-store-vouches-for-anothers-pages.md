# One store vouched for a list that another gave

**Found by.** Reading the code.

**How it showed.** If a recorder failed between a command's question about gaps and its pages, a short list could end with the status 0.

**Cause.** Only a change of store between two pages was noticed.

**Fix.** A change before the first page counts too, and so does one between the last page and the question about gaps.

**Cost.** In the second case, the command exits with 1 even if the list is whole.

**Test.** `test_a_first_page_is_not_taken_from_a_twin_on_the_word_of_another_store` and the next in tests/monitor/test_pages.py.
