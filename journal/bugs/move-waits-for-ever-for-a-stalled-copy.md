# A move waited for ever for a stalled copy

**Found by.** An independent test of the fixes to moves.

**How it showed.** The destination's disk failed during the copy, and the command never returned.

**Cause.** It took an open loan and an answering peer for progress.

**Fix.** Its patience is renewed only when the moved node has more orders than ever before.

**A wrong guess.** A review feared that expiry could keep that count from growing. By our reading it cannot for long. A copied order's retention time starts afresh at the moved node, so the first one expires there only when the originals are due to expire too.

**Test.** `test_a_move_is_patient_only_while_the_copy_grows` in tests/takeover/test_planned_moves.py.
