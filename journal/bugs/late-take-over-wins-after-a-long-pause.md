# A take-over won after a long delay

**Found by** an independent test of the fix for late take-overs.

**How it showed.** A take-over waited 8 s in a paused worker, and then displaced a client that had resumed 0.3 s after it was sent.

**Cause.** The node dated a request by the latest time that its `now` could mean. For a clock that may be slewed, that is a tenth of the delay too late.

**Fix.** Before it displaces a connected client, the node takes the longest delay that the readings can mean.

**Cost.** A delayed take-over from an unsteady clock also loses to one that was made up to a quarter of its delay before it. Its client is told so, and can ask again.

**Test.** `test_a_take_over_loses_to_one_that_was_made_early_in_its_long_delay` in `tests/virtual/test_delayed_requests.py`.
