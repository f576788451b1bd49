# One hoarder shut out every long hold

**Found by.** An independent test of sharing.

**How it showed.** While one application held 15 of 20 qubits for a minute, another could not hold one for 40 s.

**Cause.** [No hold of over 30 s could use the reserve](../lending-the-reserve.md), and the first flow could take all the rest.

**Fix.** As [for time](two-bookings-shut-out-a-third-application.md), small flows may together keep a quarter of the reserve. That is rounded up, to 2 of 20 qubits.

The rule was also applied to lapsed orders, which 0.4.0 may have admitted without it. That was found by reading. It now applies only at admission.

**Test.** `test_a_hoarder_leaves_a_newcomer_a_small_long_hold` in tests/policy/test_admission.py.
