# A refused request was admitted when it was retried

**Found by.** Model-run testing of the guards.

**How it showed.** Another application had 300 refusals in between.

**Cause.** One table of 256 refusals served all applications.

**Fix.** Each application has its own.

**Cost.** Up to 256 refusals for each application on each link.

**Test.** `test_another_applications_refusals_do_not_crowd_one_out` in tests/virtual/test_retry_or_repeat.py.
