# Two `init` at once mixed their secrets

**Found by.** model-run testing of the operator's tools

**How it showed.** One exited 0, and the links never served.

**Cause.** The check for an existing network and the writing were under no lock.

**Fix.** `init` and `export` take the folder's lock, as edits do.

**Cost.** None.

**Test.** `test_of_two_set_ups_at_once_one_makes_the_whole_network` in tests/runtime/test_revocation.py.
