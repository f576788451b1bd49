# A move counted on the copy of a former neighbour that had just been lost

**Found by.** An independent test of the fixes to moves.

**How it showed.** A node moved 3 s after its former neighbour's host was lost. `move` exited with 0, and their removed link's usage was gone.

**Cause.** `move` took the moving node's word for the copy, and a node probes an idle link rarely.

**Fix.** `move` asks former neighbours too, before and after its drains. A copy counts only if its node answers.
The return after a take-over still takes the node's word. That is from reading the code, and has not been run.

**Test.** `test_a_removed_link_needs_an_end_that_stays_and_answers[b]` in tests/runtime/test_moves.py.
