# The page showed no spare pair in a warm memory

**Found by.** Model-run testing of the monitoring.

**How it showed.** Qubits that kept pairs for the next order were drawn as free.

**Cause.** Since devices keep a memory warm by themselves, no node knows of those pairs, and nothing filled the field.

**Fix.** The page and the manual no longer claim to know. A qubit is held by an application, or not.

**Cost.** None.

**Test.** `test_a_standing_order_is_shown_by_its_periods_and_no_failure_as_100_percent` in tests/monitor/test_page.py.

**What else was tried.** The script that showed it reads the field `spare_fidelities`, which is gone, so it no longer
runs.
