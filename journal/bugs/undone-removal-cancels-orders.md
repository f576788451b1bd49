# A removal that was undone cancelled the orders

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** `app remove`, the earlier file put back, and `app add` made the application a new one, although nothing had reloaded.

**Cause.** The note was deleted as soon as the file named the application, so no node was asked.

**Fix.** At first the note was kept for longer, but any other edit that issued the missing token still made the application a new one. In [the present design](../application-generations.md) a new token alone never does that.

**Test.** `test_an_earlier_file_neither_undoes_a_removal_nor_makes_it_final` in tests/runtime/test_generations.py.
