# A flood of warnings could drop an error from the log

**Found by.** Trying a lead from model-run testing of the monitoring.

**How it showed.** After 500 warnings, such as failed TLS handshakes, "refusing orders" was dropped.

**Cause.** All levels shared one rate limit.

**Fix.** Each has its own. Drains are now logged too.

**Cost.** A log can take 20 lines a second of each level.

**Test.** `test_a_storm_of_warnings_hides_no_error` in tests/runtime/test_logs.py.
