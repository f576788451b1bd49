# An export gave a host another's secrets

**Found by.** an independent test of the operator's tools

**How it showed.** The example in `entlink export --help` used one folder for every host.

**Cause.** An export only adds files.

**Fix.** It refuses a folder that was exported for another host.

**Test.** `test_no_host_is_exported_to_a_folder_with_anothers_secrets` in tests/runtime/test_revocation.py.
