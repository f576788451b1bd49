# A restart forgot that a holder had let go

**Found by.** Model-run testing of the first fixes to the outcomes.

**How it showed.** A repeat from another machine raised `HeldElsewhere`.

**Cause.** That was only in the node's memory.

**Fix.** The record notes it. A client that wants the order back takes it over like any other, so no lost disk can leave
it a holder that seems to have let go.

**Cost.** Resuming after `detach` needs the peer.

**Test.** `test_a_restart_does_not_forget_that_a_holder_has_let_go` in tests/virtual/test_one_reader.py.
