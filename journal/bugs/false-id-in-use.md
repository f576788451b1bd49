# The same terms were refused as `id_in_use`

**Found by.** Model-run testing of the outcomes.

**How it showed.** A crashed client's request was still unanswered when its successor repeated it.

**Cause.** `Placing.ask` compared the holder as if it were a term.

**Fix.** That repeat is refused as `link_down`, which says to try the same ID again.

**Cost.** None.

**Test.** `test_a_repeat_of_an_unanswered_order_is_told_to_try_again` in tests/virtual/test_retry_or_repeat.py.
