# A name that did not resolve kept its neighbours from starting

**Found by.** model-run testing of what entlink assumes of its surroundings

**How it showed.** With c's name gone, b could not restart, so a:b was down too.

**Cause.** One failed look-up ended the start, or voided the reload.

**Fix.** `NameBook` looks each name up on a thread until it resolves. Meanwhile the name keeps its last address, or has
none, and only its links are down.

**Cost.** A part's first greeting to a named host is lost, as it leaves before the look-up is done.

**Test.** `test_a_slow_or_lost_name_delays_no_other_and_keeps_its_last_address` in tests/runtime/test_containment.py.
