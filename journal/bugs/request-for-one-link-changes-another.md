# A `cancel` or `ack` for one link changed an order on another

**Found by** a new test that gives a hub and a node of one process the same random requests (tests/support/twins.py). At first 23 of 48 seeds differed.

**How it showed.** A `cancel` named a peer, while the order of that ID ran on another link. One process cancelled it, and a hub answered `unknown`. An `ack` likewise erased the other link's results.
If the order's name began with a third node, a hub's next `sync` called a sound link `behind`.

**Cause.** One process took `peer` only as the first place to look. A hub routed some such requests by their peer, and others by the order's name.

**Fix.** Any node now keeps such a request to the link that it names. Making the hub search on would have let a slow `cancel` reach a later order of that ID. A client that reconnects also counts as its application's newest at every worker.

**Differences that are left.** Both answers are true in each case, so the test ignores the first two.

- If two links have refused an ID, a look-up may give either refusal.
- A hub's `unknown` to a `cancel` of a refused ID lists more peers as asked.
- If orphans on two links compete for a receiver's last place, either may get it. That showed in one seed of 800.

**Tests.** `test_a_request_that_names_a_peer_changes_no_order_on_another_link` and `test_random_requests_get_the_same_answers` in tests/virtual/test_hub_as_one_node.py.
