# `entlink order` left an order running for nobody

**Found by.** Model-run testing of the clients.

**How it showed.** After a broken pipe or SIGTERM, an order with a random ID kept its booking.

**Cause.** Only one of the ways out cancelled it.

**Fix.** Without `--id` the command always closes its client, which cancels. SIGTERM and SIGHUP unwind as Ctrl-C does.

**Cost.** None.

**Test.** `test_the_command_cancels_an_order_that_nobody_could_find_again` in tests/client/test_connectors.py.
