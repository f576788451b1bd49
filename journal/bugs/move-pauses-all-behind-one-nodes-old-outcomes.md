# A move paused all its nodes while one waited for an absent application

**Found by.** An independent test of the fixes to moves.

**How it showed.** An application had left 20 outcomes unsaved at one node. Another node's order stood still for the whole timeout, and failed.

**Cause.** [An earlier fix](move-pauses-nodes-in-turn.md) paused every node, and only then waited for unsaved outcomes.

**Fix.** The outcomes of ended orders are awaited before the pause. That does not cover an open order whose reader is away, which only a pause shows.
So if a node still has unsaved outcomes 1.5 s into the pause, the others run on until it has none.

**Test.** `test_no_node_stays_paused_while_another_waits_for_an_absent_application` in tests/takeover/test_planned_moves.py.
