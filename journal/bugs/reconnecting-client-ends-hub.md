# Short connections ended a hub

**Found by** an independent stress test of 0.4.0.

**How it showed.** Eight clients connected, sent a large `accept` and hung up, over and over. A hub of two workers exited after 2 to 3 s. One of three first grew to 1.6 GB.

**Cause.** As in [burst-of-accepts-ends-hub.md](burst-of-accepts-ends-hub.md), nothing bounded the bulletins. Lanes had the same mistake: at 16 MiB a lane was dropped with its client's requests, and a closed lane lost what was still unsent after a second.

**Fix.** News that has not been sent is forgotten when its client leaves. A full lane stops the home from reading its client, and a closed lane stays until it is empty. See [streams-between-workers.md](../streams-between-workers.md).

**Tests.** tests/runtime/test_worker_streams.py, and `test_it_is_sent_no_news_of_clients_that_came_and_went_meanwhile` in tests/virtual/test_stalled_workers.py.
