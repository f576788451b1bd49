# Refusals for one link broke the connection for all

**Found by.** Model-run testing of the outcomes.

**How it showed.** After about 4,100 refusals as `link_down` the node hung up.

**Cause.** Each refusal drew a verdict, which waited for that link.

**Fix.** A refusal that admitted nothing says that it is `final`, and draws none.

**Cost.** None.

**Test.** `test_refusals_for_a_link_that_is_down_leave_nothing_waiting` in tests/virtual/test_retry_or_repeat.py.
