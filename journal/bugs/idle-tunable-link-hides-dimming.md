# An idle tunable link noticed a fall in its rate late

**Found by.** Following a lead from model-run testing of the link.

**How it showed.** After an order for a fidelity of 0.998, half the rate took 2 to 7 s to notice, against the promised 2 s.

**Cause.** The memory stayed warm at that order's setting, a tenth of the link's rate.

**Fix.** Below the setting 0.7, only an order whose plan is tight leaves the memory warm. The idle link then notices in about 0.5 s.

**Cost.** Such orders no longer find a pair waiting. While a link serves at a low setting, or is kept warm for a tight
order, it still notices as slowly as a link of that rate.

**Test.** `test_an_idle_tunable_link_attempts_enough_to_show_half_the_rate` in tests/virtual/test_vouching.py.
