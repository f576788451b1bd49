# IDs that a client makes up

**The problem.** A node skips its questions to other links and workers for an ID that its client calls new. The client's word was good only if no other client had chosen the same text, and
nothing kept one from that. With a lost disk in between, one ID made two orders.

| Option | Verdict |
|---|---|
| Ask every link about every ID. | It was built in 0.5.0 and undone: one dead neighbour stopped every link of a restarted node. |
| Refuse an own ID that looks like `<16 hex digits>-<number>`. | It takes away IDs that programs may use today, and JSON clients choose their own form of name. |
| **Reserve a character that no ID could have, `~`.** | Chosen. Only the client named before it can place the ID, so its word is enough. |

Another client can still repeat such an ID to find the order, which programs that save `order.name` rely on. It is refused as `id_in_use` only if the order does not exist.

**Cost.** IDs with a hyphen lose their short cuts, so the library of 0.5.0 gets the slower and equally true answers of any own ID.

## Own IDs beside a silent neighbour

A node with an old or empty disk cannot tell an unused ID from one that only a silent neighbour remembers, and to wait would let one link's fault stop the others. So the true answer is to say who was not asked.
The acknowledgement lists them, and `unique_id` turns the list into a refusal.

The list is taken when the order is placed. Taking it at the acknowledgement was the first idea, and is wrong: the link can catch up in between, and then has the second order but is no longer listed.
A hub's workers send their lists with their answers about the name. My first version forgot a verified link only when it was next asked, so a paused worker held up the first own ID of every other.
`test_a_first_accept_holds_up_no_order_on_another_link` caught that.

After the node's own restart, a retry gets a list that is made afresh, and at a hub that covers only the order's worker.
