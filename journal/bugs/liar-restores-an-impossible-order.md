# A faulty client could restore an order that its link could never have served

**Found by.** A reading of the code.

**How it showed.** A verdict made a ticket in doubt a fulfilled set of 256 pairs, on a link with 20 qubits. The receiver's look-up said so too.

**Cause.** Restoring checked the terms only against those that a ticket allows.

**Fix.** A book has the link's number of qubits, so a later calibration changes nothing. A larger set is not restored.

**Cost.** None.

**Test.** `test_a_liar_restores_only_its_own_tickets_in_doubt_and_each_only_once` in tests/virtual/test_tickets_in_doubt.py.
