# A holder that was only cut off was given up

**Found by.** Model-run testing of the outcomes.

**How it showed.** The receiver ended as `unconfirmed` for good, 3 s after the connection broke.

**Cause.** A node could not tell a broken connection from a dead client.

**Fix.** On the holder's machine it tests the [lifeline](replaced-holder-says-failed.md). One that lives gets the 60
s of a paused one, and one that is dead only 3 s. Beyond that, and for a holder on another machine, the node must still
give up, or a requester could keep its receiver waiting for ever.

**Cost.** A receiver can wait up to 60 s for such an outcome.

**Test.** `test_a_holder_that_is_known_to_live_is_not_given_up_as_one_that_hung_up` in tests/virtual/test_one_reader.py.
