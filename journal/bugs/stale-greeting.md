# A paused node misjudged a new connection's deadlines

**Symptom.** Seed 76001651 of `archives` fails as `wrong_period`. A standing order of 3 s was told 0.99 only 1.3 s before its deadline, and failed there.

**Cause.** The client reconnected to a paused node, and its `hello` and order waited 4.5 s in the socket. They were the node's only readings of that client's clock,
so the node put the deadline 4.5 s too late. The first `pong` came just after the request was made.

**What failed.** The audit wants the periods to start early enough to end by the deadline. With the pause added to that bound, every set is in its own period, so promise 1 holds.
But the audit then reports `abandoned`, and rightly, as the order should have been refused. So the audit stays as it was.

**Fix.** A `hello` is no older than its connection, and the kernel says how old that is (`tcpi_last_data_sent` of a socket that has yet to send). If that age is over an order's margin,
the order is parked until a `pong` comes within 250 ms of its ping. So is a `resume` that restates a forgotten deadline. A client that answers no ping is waited for only once.

| Other option | Why not |
|---|---|
| Every order waits for its connection's first `pong`. | Each short-lived client would pay a round trip, and one that answers no ping would pay the whole wait. |
| Lines are dated by the kernel's time of arrival. | The kernel keeps only that of the latest segment, and a line can also wait in the network. |
| The order is admitted, and withdrawn if the `pong` belies it. | A far client's `pong` comes after its acknowledgement. |

**Tests.** tests/virtual/test_stale_greetings.py, the seed in test_open_seeds.py, and tests/runtime/test_listener.py for the kernel's part.
