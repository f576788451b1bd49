# An earlier network file kept a node down

**Found by.** an independent test of the operator's tools

**How it showed.** The file was put back to undo a move, and named an application that had been removed since. The node then
started on neither host.

**Cause.** `export` did not check the secrets against the file.

**Fix.** It builds every node's configuration first, and refuses if a secret is missing.

**Test.** `test_an_earlier_file_that_names_a_removed_application_is_not_exported` in tests/runtime/test_revocation.py.
