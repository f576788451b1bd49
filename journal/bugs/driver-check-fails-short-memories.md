# `driver check` failed sound hardware with a short memory

**Found by.** Model-run testing of the operator's tools.

**How it showed.** At a `decay_ms` of 10 or less, its last check was refused or failed as `handover_missed`.

**Cause.** The stored order's minimum left a pair a third of the decay time, which was less than a hand-over takes.

**Fix.** The minimum is at most what is left after 400 ms. Other checks judge the fidelity.

**Cost.** None.

**Test.** tests/drivers/test_conformance.py, `test_a_sound_link_can_serve_the_last_check_however_short_its_memory`.
