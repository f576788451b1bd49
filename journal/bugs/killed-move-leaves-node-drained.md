# A move that is killed at its write leaves its node drained (open)

**Found by.** The design of [the drains of commands](../drains-of-commands.md).

**How it shows.** The node refuses orders until the move is repeated, or `entlink drain --undo` is run. Nothing is lost.

**Cause.** The node cannot tell a dead command from one that is stalled, or whose write etcd still holds. If it served again and then moved, it would lose unsaved outcomes. So its drain may end only once that write is shut out.

**What was tried.** In the commit "Try letting a warden shut out an overdue move and end its drain", the node's warden waits 3 s, adds a version with no change, and ends the drain. A move no longer repeats a refused write. Each case ran once, on real processes.

| The command stalls | Result |
|---|---|
| at its write | The drain ends, and the write is refused. |
| between its drain and its reading of the latest version | The drain ends, and the node then moves undrained. |

That trades an outage for lost data, so it was removed. Tying the write to a version that is read before the drain should mend the second row.
But a repeated move could still begin between the warden's version and its request, and so lose its own drain. Each drain would need a name, in the protocol and in its note. That is possible, and was not built. Without etcd there is no warden.

**Test.** `test_a_move_that_is_killed_leaves_no_lasting_drain` in tests/takeover/test_open_moves.py is an expected failure.
