# A group had qubits that a restart had reset

**Found by.** An independent test of groups.

**How it showed.** A fast link's node restarted while a slow link gathered. Seconds later `create_group` returned the reset qubits at a stated 0.97.

**Cause.** A reset waits out only the 200 ms of a hand-over. The library kept a set for a whole round, and judged it by decay alone.

**Fix.** Both nodes vouch for their halves anew when the round is chosen. See [the design](../choosing-a-round.md). The first attempt gave up every set of an earlier epoch. A change of secrets then failed sound legs, and the search found their chances overstated (`groups` 167 and 362).

**Cost.** It is in the design's file.

**Test.** `test_a_set_that_was_reset_while_it_waited_is_never_returned` in tests/virtual/test_group_delivery.py, and the drill `groups-long`.
