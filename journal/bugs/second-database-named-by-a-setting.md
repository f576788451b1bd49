# A second database passed for the first if a setting named it

**Found by.** A test on real processes.

**How it showed.** `recorder add --records` took a URL with another `?host=`, and the old recorder could then be removed with its bills.

**Cause.** Only the part of the URL before its settings was compared.

**Fix.** The user and every setting that chooses a server, database or schema are compared with the saved URL's.

**Test.** `test_a_second_database_is_refused_if_only_a_setting_names_it` in tests/runtime/test_leaving_recorders.py.
