# A database's password was written to network.json

**Found by.** A test on real processes.

**How it showed.** With `?user=entlink@corp&password=...`, network.json and `recorder list` had the whole password.

**Cause.** Two functions hid the password by cutting the URL at an `@`.

**Fix.** `records/urls.py` reads the URL by libpq's grammar, and builds what is shown from its hosts, ports and database. A URL that could be misread is refused, and none of it is shown.

**Cost.** An error no longer quotes a malformed URL, or a user's name.

**Test.** tests/records/test_connecting.py.
