# A paused worker held up reports, and orders on other links

**Found by.** It was a known part of [the workers' design](../workers.md).

**How it showed.** `inspect` got no answer and no reason. Up to one order in a hundred on other links waited until its deadline.

**Cause.** A report needs every worker. An order waited for each worker whose marks matched its name, as other names' marks do by chance. Neither wait had a bound.

**Fix.** After 4 s, which is before the library gives up, `inspect` fails as `busy` and names the worker.

**Two attempts that failed.** Both are in 48c399d4. The same bound on `get_links` [failed groups that could have waited](paused-worker-fails-a-patient-group.md).
An order that said `new_id` waited only 20 ms, which [let one ID name two orders](librarys-id-names-two-orders.md).

**Not chosen.** A report of the other workers' links would be a wrong answer. Its readers take a report for the whole node, so a drain would look finished while the silent worker had unsaved outcomes.
Programs that were written for 0.4.0 would not see a mark of that. `entlink status` already shows the other links, from their neighbours.

**The limit.** An ID still waits if its marks match. In one run the paused worker has an order of that name, and in the other it has names that set the same cells.
The other workers see the same in both, and only waiting is right in both. More cells would make that rarer, but no table of a fixed size ends it.

**Tests.** `test_a_report_names_the_worker_that_it_has_waited_for_in_vain` in tests/virtual/test_workers.py, and the expected failure `test_an_order_on_another_link_does_not_wait_for_it` in tests/virtual/test_stalled_workers.py.
