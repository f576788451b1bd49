# One seat at each end

## The problem

An order can pass between clients, and 92 of the first 519 bugs came from that (model-labelled). Nine stored fields named an order's holder, its
readers and their predecessors. The rule for who may read was spread over five methods of `Progress`, two of `Holders` and two of `Receiving`, between
the steps that acted on it. No one file could tell a newcomer who gets an order's pairs.

## What was done

| Step | Check |
|---|---|
| The rules became pure functions in `node/service/seat.py`, on a view of the nine fields. `Claims` acts on their answers, and `Progress` keeps only acknowledgements. | 2,000 seeds of each of eight draws gave the same traces as before. |
| The record stores three values of one `Seat` type: the holder, and the last reader at each end. One note still says when a holder let go. | See below. |

The second step changes the size of records, and so which bytes share a datagram, a sector or a checkpoint. 133 of 600 traces differed for that reason alone. For the
comparison, both trees sent each message as a handle of 8 bytes, wrote no checkpoints, and left out the faults that strike bytes. Then all 3,300 traces
were the same.

## Wrong guesses

- **That this would delete about 350 lines.** It added about 50. Each branch of the old code mends a bug that has a test, so identical traces keep every one.
  What went was repetition: two ways to note a reader, three to merge one, and two to record an acknowledgement. The names and the table that explain the
  rules cost more than that.
- **That one function could answer everyone.** A receiver's node looks for a reader for each orphaned order at every round of housekeeping. Building a whole scene for each, with a
  test of a lifeline, would be wasted on thousands of them. So `offered_at` is a second, smaller function.
- **That four answers would do:** seat, watch, wait and refuse. A requester's seat has three kinds. The holder keeps it, a take-over needs both disks, and an heir reads on without deciding
  anything.
- **That the holder could be the requester's seat.** Only the lead changes the holder, with a stamp, as the outcome depends on it. Either end notes a reader at once, so that
  pairs can be read while the peer is away. They stay two values.
- **That "given up" could be stored in the seat.** A holder's release must be noted without the lead. A receiver's is kept only in memory, and its client repeats it
  after each reconnection. `LinkOrder.is_released` answers for both.
