# An idle client's older take-over beats a later one (open)

**Found by** an independent test of the latest fixes, on real processes. Release 0.4.0 does not have it.

**How it shows.** A client that is not `steady` has been idle for 24 s. It sends a take-over to a paused node, gives up and hangs up. A later `resume` in the same pause raises `HeldElsewhere`.

**Cause.** `claimed_at` is the latest possible date of a take-over, which for an idle client is its arrival. `seat.is_overtaken` takes it for the true date.

**Why it is open.** It was found too late for a fix. The order could keep the earliest date too, and use that once the client has left. That was not tried, as a delayed take-over could then displace a later client that is only cut off.

**Test.** `test_a_take_over_beats_an_older_one_that_was_delayed_with_it_and_given_up` in tests/virtual/test_misdated_requests.py is a strict expected failure.
