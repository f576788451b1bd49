# `RoundInDoubt` hides an unfinished call

**Found by.** An independent test of the fix for [bits that were thrown away](counted-rounds-bits-are-thrown-away.md).

**How it showed.** A sensor sent 216 actions in one `operate`, and lost its connection after the first part of 200. The call raised `RoundInDoubt`, which says that it was done, with only 200 results.
The round then turned out to be fulfilled. With `provisional=True`, the same call raised `NodeUnreachable`.

**Cause.** `operate` awaits the round of the first results while it handles the call's own error. If no outcome comes, the doubt replaces that error.

**Fix.** The call raises its own error, whose `results` leave out the bits that are in doubt. Its `__cause__` is the `RoundInDoubt`, which has them.

**Test.** `test_a_call_that_broke_off_is_not_reported_as_done`.
