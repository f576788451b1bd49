# A stopped node moved without the last copy of a removed link

**Found by.** An independent test of the fixes to moves.

**How it showed.** A node's former neighbour had left the network. `entlink move --now` of the stopped node exited with 0, and their link's usage was then `unavailable`.

**Cause.** `move` suspected a silent node's removed link only if both ends moved and both were silent.

**Fix.** Each removed link of a silent node needs another end that stays, answers and reports its whole history. Otherwise `move` names the link and needs `--force`.

**Cost.** Moving a silent node needs `--force` even if its removed link never had an order, since the other end does not list such a link.

**Test.** `test_a_removed_link_needs_an_end_that_stays_and_answers[ab]` in tests/runtime/test_moves.py.
