# Usage took a spare qubit for one of a later grant

**Found by.** The seed search: `programs --split` 400021071.

**How it showed.** `qubits_untimed` came to -1.

**Cause.** A session broke as a grant was withdrawn, so one end never heard where it was closed. A later grant used the spare's position, and the end took any spare before the order's last pair for one of the order's.

**Fix.** A spare counts only if its own grant is known to have been closed beyond it. Otherwise it stays untimed, if the order has it at all.

**Cost.** None.

**Test.** `test_a_spare_qubit_is_timed_only_if_its_own_grant_is_known_to_have_it` in tests/virtual/test_usage.py. Other changes had moved the seed, so we also applied the fix to the earlier source, where the seed then passed.
