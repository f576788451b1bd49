# A removal that was undone cancelled the orders

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** `app remove`, the earlier file put back, and `app add` made the application a new one, although nothing had reloaded.

**Cause.** The note was deleted as soon as the file named the application, so no node was asked.

**Fix.** A note stays until the application has a token again, and `app add` goes by the nodes' answers here too. Any other edit that issues the missing token asks nobody, and still makes the application a new one.

**Test.** `test_the_nodes_decide_on_a_removal_whose_file_was_put_back` in tests/runtime/test_generations.py.
