# Holds that kept a small memory full made a healthy link noisy

**Found by.** An expected failure in tests/virtual/test_vouching.py.

**How it showed.** On 4 qubits, with three held for 10 s and one for 0.9 s at a time, orders were refused as
`link_noisy` for 1 to 2 s in every 145 s.

**Cause.** The link made under 1% of the pairs that it could. The tests' share was sized for all of them until the last
29 s, and was then at most 40%. That gave 25 test pairs, where about 60 are needed.

**Fix.** The station follows how many pairs the link really makes, and always sizes the share by that. It leaves orders
half of the attempts, and down to a tenth as the time runs out. A share of over 7.5% goes to the lead with the rate, so
that new orders' chances allow for it. The former 40% was never told.

**Cost.** Beside such holds a pair takes 1.4 to 2 times as long to make. An order that only this makes unlikely is
refused with the cause `dim`.

**Test.** `test_a_healthy_link_whose_small_memory_is_kept_full_never_stops_vouching` in tests/virtual/test_vouching.py.

**What else was tried.** With a half at most, 3 of 12 runs of 400 s still lapsed. Keeping a qubit free in the policy was
considered and not built: a queue of patient orders takes that qubit all the same.
