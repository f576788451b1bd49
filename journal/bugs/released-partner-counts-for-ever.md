# A released partner counted for ever on a quiet network

An independent test of programs had a state of 7 qubits refused as over 12, more than two minutes after six partners were released.

**Cause.** Only a move or a reset expired those partners.

**Fix.** Every command does.

**Test.** `test_a_released_partner_stops_counting_on_a_quiet_network` in tests/simulator/test_processor.py.
