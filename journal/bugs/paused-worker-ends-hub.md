# Connections ended a hub while one worker was paused

**Found by** an independent test of 0.4.0 that paused single workers.

**How it showed.** One of two workers was paused. A few hundred clients connected to the other, sent a large `accept` and closed. The whole hub exited.

**Cause.** The stream of bulletins to the paused worker reached a client's limit of 16 MiB, and was dropped.

**Fix.** A paused worker is sent at most four bulletins, and its stream is never dropped: see [streams-between-workers.md](../streams-between-workers.md). Checks of IDs could also pile up without a limit, as they outlast their connections. An application may now have 16,384.

**Tests.** `test_it_is_sent_no_news_of_clients_that_came_and_went_meanwhile` and `test_the_ids_that_await_it_are_bounded_although_their_clients_leave` in tests/virtual/test_stalled_workers.py.
