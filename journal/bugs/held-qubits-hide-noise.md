# A link whose qubits were held did not notice noise

**Found by.** Model-run testing of the link.

**How it showed.** After 165 s it had 5 to 41 test pairs, and no alarm.

**Cause.** The share of the attempts was sized as if all emitters attempted.

**Fix.** An urgent sample that brings too few pairs doubles the next one's share, up to 40% of the attempts that are
really made. If even that is too little, the link stops vouching: see station-restarts-hide-noise.md.

**Cost.** None.

**Test.** `test_a_link_whose_qubits_are_held_is_tested_in_time` in tests/virtual/test_vouching.py.
