# Groups hoarded qubits unchecked

**Found by:** An independent test of sharing.

**How it showed:** Groups with holds of 5 s got nearly all sensing orders refused.

**Cause:** A leg's hold was never counted, and a leg with a `round` above 0 was not looked at.

**Fix:** Every leg is judged with its own hold, and is charged for it if it gets its set. No rule of sharing reads the number of a round.

**Test:** `test_a_hoarder_leaves_room_for_sensing` in tests/virtual/test_lock_outs.py. [The design note](../denied-time.md) has the figures and what failed.
