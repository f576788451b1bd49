# Links stayed down after a move back to a paused host

**Found by.** Model-run testing of the loss of a machine.

**How it showed.** Every reload succeeded, nothing was logged, and the links were still down after 30 s.

**Cause.** The woken node was still in its old sessions, and its neighbours in theirs with the spare host. Only an end without a session
greeted, so each ignored the other for ever.

**Fix.** A session ends with either [incarnation](../moves.md), and a new incarnation is a new process. A node also greets a peer that has long been silent.

**Cost.** One greeting every 2 s to a silent peer.

**Test.** `test_parts_move_back_to_a_host_that_was_only_paused` in tests/runtime/test_moves.py, and tests/wire/test_parties.py.
