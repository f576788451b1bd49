# Pairs were voided, and then handed over

**Found by.** The seed search, `programs` 51001380. No program is involved.

**How it showed.** A device's `Kept` was late, so its node had not yet sent some stored pairs that the other end had already acknowledged.
The client then connected again. For that instant the order had no reader, so the node voided the unsent pairs for sure. When `Kept` came,
it handed them to the new connection. The other application had been told to discard pairs that both ends now had.

**Cause.** Measured pairs were checked against the node's own void before they were sent. Stored pairs were not.

**Fix.** `Readers._send_stored` hands over nothing below `voided_through`. Those pairs are reported lost.

**Cost.** Such an order fails as `handover_missed`, where it could have been fulfilled.

**Test.** tests/virtual/test_voided_stays_void.py replays the seed. Sixteen scripted timings did not meet the race.
