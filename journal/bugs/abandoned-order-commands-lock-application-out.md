# Abandoned `entlink order` commands locked their application out

**Found by.** Model-run testing of the clients.

**How it showed.** After five runs of `entlink order --measure | less`, every measured order was refused as `too_many_orders` for the
retention time.

**Cause.** Without `--id` the command cancelled its order, but left the pairs that it had not printed unacknowledged on the node.

**Fix.** It reports them lost, so they are void at the other end. So does the qlink adapter when its caller stops reading, or a
request is no longer welcome. The library's
own `close` still leaves them, as `open_orders` and `resume` can fetch them.

**Cost.** The block that was being printed is void too.

**Test.** `test_the_command_gives_up_the_pairs_of_an_order_that_nobody_could_find_again` in tests/client/test_connectors.py.
