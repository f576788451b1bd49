# A standing order's sets kept coming long after an end had died

**Found by.** Model-run testing of the link.

**How it showed.** With a period of 2 s, the other application got sets for 30 s. The manual says about a second.

**Cause.** A grant has at least 16 sets, and nothing but its end stopped it. That is a second only for short periods.

**Fix.** The station binds no set while either end is silent. It probes an end that it has not heard lately, 0.6 s before a turn.

**Cost.** A wake-up and two round trips for each set, where periods are over 0.9 s.

**Test.** `test_sets_stop_about_a_second_after_an_end_has_died` in tests/virtual/test_vouching.py.
