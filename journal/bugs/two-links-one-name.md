# Two orders of one name got each other's acknowledgements

**Found by.** Model-run testing of the outcomes.

**How it showed.** A node came back empty while one neighbour was paused, and the ID was placed with another.

**Cause.** Requests were routed by name alone.

**Fix.** They go by the connection's own link, or the `peer` that they name. Both orders are served, each with its own
outcome.

**Cost.** An ID is not checked against a link that has yet to catch up.

**Test.** `test_two_links_serve_their_own_orders_of_one_name` in tests/virtual/test_retry_or_repeat.py.

**What else was considered.** Refusing while any link is behind. A node cannot tell that its disk is old, so one dead
neighbour would stop every link after each restart.

**Why the second order is a limit.** Take two runs in which `a` restarts while `b` stays silent, and a new client then places `k` with `c`.

1. `a`'s disk is its latest, and nobody has used `k`.
2. `k` was placed with `b` after that disk was written, and `a` has been put back to that disk.

The node has the same disk in both, and gets the same messages until `b` answers, which may be never. An empty disk is no different: run 1
is then a new node whose neighbour has yet to be installed. `id_in_use` is false in run 1. `catching_up` is true in both, but it holds for
every ID that a client chooses, so one dead neighbour would stop such orders on all of a node's sound links. That breaks the promise that a
fault costs time only on the links that it touches. So the order is admitted in both runs. Nothing false is told of either order, and a
retry with the same peer is still safe, because that link waits until it has caught up. A check that demands a refusal in run 2 cannot pass.

The same two runs exist while an archive is being copied and its lender is silent. They also exist when two neighbours are lost together and start empty on their standbys: in run 1 their link never had `k`, and in run 2
only the two lost disks have it. That link waits for its hosts or for an operator, perhaps for ever, and the nodes' other links must serve within seconds.

## Cases that were no limit

The argument needs a neighbour that cannot be asked. The node also made a second order in two cases where it could have asked.

| Case | Fix | Cost |
|---|---|---|
| One link had caught up, while another was still greeting or catching up with a neighbour that ran. | An order with a chosen ID waits until no such catch-up is under way. | It waits for the slowest catch-up, or 100 ms from the node's start if a neighbour is dead. |
| During a copy, a client used an ID that began with its own for the second time. | Every ID is checked on all links, unless the order says `new_id`. | Clients that do not say it pay a round trip during a copy. |

The tests are in tests/virtual/test_archive_copy.py.

A review of the guarantees found that lost greetings can outlast the 100 ms. The wait is now 1 s, which is as long as an order waits for its own link's other end.
tests/virtual/test_patient_answers.py pauses or cuts off the neighbour for 0.4 and 0.7 s, and all four cases fail with the old wait.
The cost falls on orders with chosen IDs in a node's first second, if a neighbour is dead. They wait, and one with a shorter deadline is never admitted.
