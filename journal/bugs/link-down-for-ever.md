# An ID was refused as `link_down` for ever

**Found by.** Model-run testing of the outcomes.

**How it showed.** The link was idle, and served fresh IDs.

**Cause.** Each new try was taken for a retry of the first, which had been admitted and failed.

**Fix.** As in [same-client-repeat](same-client-repeat.md).

**Cost.** None.

**Test.** `test_an_id_that_was_refused_as_link_down_is_not_refused_for_ever` in tests/virtual/test_retry_or_repeat.py.
