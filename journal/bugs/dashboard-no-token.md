# The dashboard answered without its token

**Found by.** Model-run testing of the guards.

**How it showed.** `GET x/api/refusals/`, with no leading slash and no token, listed applications' orders.

**Cause.** The guard looked for the prefix `/api/`, and the router dropped whatever stood before the first slash.

**Fix.** The path is split once, and both use the result. A path without a leading slash is refused. Every route needs
the token unless it is listed as open, so a new route is closed by default.

**Cost.** None.

**Test.** tests/monitor/test_routes.py tries 7,000 spellings.
