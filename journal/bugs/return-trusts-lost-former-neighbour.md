# A return trusted a former neighbour's copy that was just lost

**Found by.** It was a known issue after the first fixes to moves.

**How it showed.** A removed link then had only what the node's former disk had.

**Cause.** An idle link takes seconds to notice that its peer has gone.

**Fix.** A fresh report of a node that is about to move calls its former neighbours too. The warden lets it go only if they have answered that call. A disk that is lost between that answer and the write is like one lost just after the return.

**Test.** `test_a_return_needs_a_fresh_answer_from_the_former_neighbour` in tests/virtual/test_copies_of_removed_links.py.
