# A move waited for ever for a stalled copy

**Found by.** An independent test of the fixes to moves.

**How it showed.** The destination's disk failed during the copy, and the command never returned.

**Cause.** It took an open loan and an answering peer for progress.

**Fix.** Its patience is renewed only when the moved node has more orders than ever before.

**Test.** `test_a_move_is_patient_only_while_the_copy_grows` in tests/takeover/test_planned_moves.py.
