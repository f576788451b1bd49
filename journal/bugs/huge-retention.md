# A retention of 1e300 s passed `init` and killed every node

**Found by.** model-run testing of the guards

**How it showed.** Each node died at its start.

**Cause.** The time overflowed on its way to nanoseconds.

**Fix.** A node counts at most 10⁹ s, so such a folder now starts. The other settings showed three faults, also mended:
a huge `--links-per-station` dropped every link, `localhost` beside `127.0.0.1` shared ports, and a misspelt field of a
calibration was ignored.

**Cost.** None.

**Test.** `test_any_retention_that_is_accepted_works` and those after it, in tests/runtime/test_revocation.py.
