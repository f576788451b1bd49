# A repeat replaced a live holder, which then said `failed`

**Found by.** Model-run testing of the outcomes.

**How it showed.** The holder was cut off, and another client repeated the ID and fulfilled the order.

**Cause.** The node took half a second's absence for death. But a holder that is cut off must say `failed` at its
deadline.

**Fix.** A repeat takes over only on proof. Either the holder has let go, or its lifeline is dead: a socket name that
the kernel frees when the client closes or dies. The record has the holder's lifeline, and the node checks that the
proof is about that one.

**Cost.** From another machine or container a repeat raises `HeldElsewhere`, and the program must call `resume`. A
client uses one more file descriptor.

**Test.** `test_a_repeat_spares_a_holder_that_lives_but_cannot_reach_its_node` in tests/client/test_successors.py.

**What else was considered.** A lock file needs cleaning up, and is lost with a private /tmp. A process ID cannot show
that a client has closed.
