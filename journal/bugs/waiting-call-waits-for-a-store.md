# Waiting calls missed an idle link while the stores were late

**Found by.** A test on real processes.

**How it showed.** After a power cut, before the recorders were back, calls with their own IDs and 2.5 s failed on an idle link. `entlink explain` said that both nodes did not answer.

**Cause.** A call that is not first in line looks its ID up, and slept until the answer. A node [holds that question for up to 3 s](new-network-doubts-unused-ids.md) for stores that have yet to come, and for 1 s for a silent one. The operator's commands wait 2 s.

**Fix.** A call drops the question as soon as its turn comes, or it is cancelled. The look-up that follows a refusal which can pass gets 100 ms more than the questions before it took, and is repeated at the next try. The operator's look-up adds the 3 s once the node has let it in.

**Not chosen.** The node could stop holding the question, but it would then say `catching_up` of every unused ID just after a start.

**Test.** `test_no_call_waits_for_a_look_up_that_its_node_holds_back` in tests/client/test_waiting.py, and `test_a_node_that_waits_for_its_stores_is_not_called_silent` in tests/runtime/test_first_start.py.
