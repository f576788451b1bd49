# A live holder ended as `unconfirmed`

**Found by.** Model-run testing of the outcomes.

**How it showed.** It was cut off for 2 s while another client repeated its ID.

**Cause.** As in [replaced-holder-says-failed](replaced-holder-says-failed.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `test_a_holder_with_a_lifeline_is_replaced_only_on_proof` in tests/virtual/test_one_reader.py.
