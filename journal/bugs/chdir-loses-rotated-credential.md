# A client lost its credential file after `chdir`

**Found by.** Model-run testing of the clients.

**How it showed.** A planned rotation ended in `Denied`.

**Cause.** The path was kept relative, and a failed reading was hidden.

**Fix.** The path, or the variable's value, is made absolute when the client connects. A failed reading is logged once.

**Cost.** None.

**Test.** `test_a_rotated_credential_is_found_from_another_folder` in tests/client/test_lifetime.py.
