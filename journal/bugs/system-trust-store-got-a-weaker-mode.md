# A database's URL with `sslrootcert=system` kept the recorder down

**Found by.** A test on real processes.

**How it showed.** The recorder stayed down with `weak sslmode "require" may not be used`. Release 0.6.0 took that URL.

**Cause.** The recorder added `sslmode=require` if no mode was named, but libpq takes the system's trust store for `verify-full`.

**Fix.** It adds no mode if the URL or the environment implies one.

**Test.** `test_the_systems_trust_store_is_given_no_weaker_mode` in tests/records/test_connecting.py.
