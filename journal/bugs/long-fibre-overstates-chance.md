# A long fibre overstated the chance

**Found by.** Model-run testing of the link.

**How it showed.** On 1,000 km, orders that could not end in time were told 0.999.

**Cause.** The time for which a pair keeps its qubit left out the herald's flight.

**Fix.** It is counted.

**Cost.** None.

**Test.** tests/policy/test_admission.py.
