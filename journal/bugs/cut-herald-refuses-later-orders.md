# A herald that a cut had delayed refused later orders

**Found by.** An expected failure.

**How it showed.** A link with few orders was cut for 0.1 s while pairs were on their way. For the next 1.5 s it could refuse an order for `delay`.

**Cause.** The late herald was the link's only sample. Only a refusal made the link doubt it.

**Fix.** If heralds have taken over 20 ms, but none has come for 0.4 s, the lead looks at its channels' last round trips. If none was that slow and no timer was late, it plans with the slowest of those trips.

**Not done.** Ignoring every lone sample would be simpler. But it would overstate one more order's chance whenever a link really turns slow.

**Test.** tests/virtual/test_ended_delays.py.
