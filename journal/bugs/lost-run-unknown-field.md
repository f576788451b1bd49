# A lost run took unknown fields

**Found by.** Model-run testing of the guards.

**How it showed.** A `resume` whose run had an extra field was accepted, and its pair IDs could have any length.

**Cause.** `Lost` had none of the checks of a request's other parts.

**Fix.** It takes no unknown field, and IDs of at most 200 characters, which is also the most that any release has
stored. Its numbers stay free, as the node clips them to what it has sent.

**Cost.** None.

**Test.** tests/node/test_small_print.py.
