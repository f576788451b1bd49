# A returning receiver was still not told of some pairs

**Found by** an independent test of the fix for missed offers.

**How it showed.** A receiver that had missed an offer never heard of the order if it had since stopped accepting, or if another client had read a later order of that name.

**Cause.** `OwedReports._offer` sent nothing in those cases, and its caller counted the order as told.

**Fix.** The order's seat names the client, so its present `accept` does not matter. An offer waits only while this client reads an order of that name, or the order itself is open again, and it stays owed meanwhile.

**Tests.** `test_a_receiver_that_has_stopped_accepting_is_told_too` and `test_another_clients_later_order_of_that_name_hides_nothing`.
