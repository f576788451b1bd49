# The audit blamed the link for three waits that the promises allow

| Seed | What happened | The audit's new rule |
|---|---|---|
| `turmoil` 71031028, `share_overstated` | The receiver was killed 0.4 ms before a standing order was submitted, and its node gave the order to the dead client. A restart then kept the seat for that client. We had guessed at the receiver's habit of taking sets late, which plays no part. | A kill up to 0.1 s before the submission counts like one after it, but only if the end's first report is that of a successor. |
| `archives` 74005096, `share_overstated` | The requester left a third of its sets unreleased, in a memory for two sets. Its node may not reset those until the other application has had its `use_within_ms`, so the next set had no room. | Periods are disturbed while an application of an order with `use_within_ms` keeps halves past its hold, and for no longer than that time. Other orders get no excuse. |
| `mixed` 77000382, `starved` | A booking of 6 s waited 1.5 s for a set of 300 that was admitted before it. It was fulfilled with over a second to spare. | The allowance grows by the time beyond 1 s that an earlier set still gathered, but only for an order that is fulfilled, and never past 9 s. |

For the last seed we first shortened the batches of brief bookings. That changed nothing, because the link rightly lengthens a booking's rounds while an interruption would destroy a large set.
