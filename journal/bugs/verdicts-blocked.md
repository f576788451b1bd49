# Verdicts for a dead link held up one for a live link

**Found by.** Model-run testing of the outcomes.

**How it showed.** A fulfilled order became `unconfirmed`.

**Cause.** A client repeated 256 verdicts at a time, whatever their link.

**Fix.** Each link has its own window.

**Cost.** None.

**Test.** `test_verdicts_for_a_link_that_is_down_hold_up_none_for_another` in tests/client/test_sure_outcomes.py.
