# An idle client's older take-over beats a later one

**Found by** an independent test of the latest fixes, on real processes. Release 0.4.0 does not have it.

**How it showed.** A client that is not `steady` has been idle for 24 s. It sends a take-over to a paused node, gives up and hangs up. A later `resume` in the same pause raises `HeldElsewhere`.

**Cause.** `claimed_at` is the latest possible date of a take-over, which for an idle client is its arrival. `seat.is_overtaken` takes it for the true date.

**Fix.** The node also keeps the bound that such a clock would have without a slew. A client that has hung up keeps an order only if its take-over is the later one by that date too. A connected client keeps it in any doubt, as before. Nothing changes for a steady clock.

**What cannot be known.** An idle client's clock may really have been slewed back, and the client may then be cut off just after a prompt take-over. The node sees the same lines as for a delayed one that was given up, and no `pong` can come.
It gives the order to the client that is connected and has shown that it still wants it. `resume` may always replace a living holder.

**Test.** `test_a_take_over_beats_an_older_one_that_was_delayed_with_it_and_given_up` in tests/virtual/test_misdated_requests.py was a strict expected failure before the fix.
