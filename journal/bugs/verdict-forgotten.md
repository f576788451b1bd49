# `fulfilled` was told, and then forgotten

**Found by.** Model-run testing of the outcomes.

**How it showed.** The receiver and both look-ups said `fulfilled`. After a kill of the requester and both nodes they
said `running`, and then `unconfirmed`.

**Cause.** A verdict was reported at once, and synced up to 2 s later.

**Fix.** Every verdict is synced at once, and only `Replica.safe_verdict` is reported. A holder is still told its own
word, which it repeats until that is recorded.

**Cost.** One more sync at each end for each order, for which the receiver waits. While the peer is down, look-ups say
`running`.

**Test.** `test_an_outcome_that_the_receiver_has_heard_outlives_a_power_cut` in tests/virtual/test_told_is_safe.py.

**What else was considered.** A lazy sync would cost nothing, but a receiver's loop would then end up to 2 s late, and
miss its next order.
