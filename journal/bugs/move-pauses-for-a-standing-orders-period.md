# A move paused long orders for a standing order's whole period

**Found by.** An independent test of the fixes to moves.

**How it showed.** Beside a standing order that held its sets for 7.7 s of 8 s, a measured order failed.

**Cause.** Both steps of the drain waited a period for a moment with no standing qubit, and the pause's half second between them outlasted the gap.

**Fix.** The second step waits at most a second, for all nodes together. The cost is that a set which begins during the pause, and is held for longer, loses its qubits to the move.

**Test.** `test_a_move_waits_for_a_standing_orders_gap_before_it_pauses` in tests/takeover/test_planned_moves.py.
