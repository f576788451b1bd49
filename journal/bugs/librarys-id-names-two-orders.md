# An ID that the library made named two orders

**Found by** an independent test of the fixes for paused workers, on real processes. No release has it.

**How it showed.** A second client chose the ID that the first one's library made next. After short pauses of two workers, that ID named a fulfilled order on each of two links.

**Cause.** After 20 ms, a worker took a client's `new_id` for the answer of a silent worker that had marked the name. But a client can speak only for itself.

**Fix.** The shortcut is gone, so the order waits for that worker. `MAX_CLAIMS` again counts orders. It had counted a question for each worker, and so could bind 31 times sooner.

**Not chosen.** Refusing IDs that look like a library's would break repeats, which rightly use another client's ID. A rule in the manual would only weaken the promise.

**Cost.** Up to one order in a hundred on other links [waits for a paused worker](paused-worker-holds-up-reports-and-ids.md), as in 0.4.0.

**Test.** `test_an_id_that_is_called_new_is_refused_if_another_client_has_chosen_it` in tests/virtual/test_stalled_workers.py.
