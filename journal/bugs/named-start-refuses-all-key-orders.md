# Two named starts a second kept every long order out

**Found by:** An independent test of sharing.

**How it showed:** All key orders and standing orders were refused on an idle link.

**Cause:** No claim or turn was allowed before a timed set's deadline, whatever time it had to spare.

**Fix:** Bookings and standing orders end in one check, `squeezing`. A timed set, or an order in a gap, pays from its allowance and reserve as any other entry does.

**Test:** `test_two_patient_pairs_a_second_leave_room_for_a_long_order` in tests/virtual/test_lock_outs.py. [The design note](../denied-time.md) has the figures and what failed.
