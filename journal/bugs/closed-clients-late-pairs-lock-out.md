# Late pairs of clients that had closed locked their application out

**Found by.** Model-run testing of the clients.

**How it showed.** A program opened a client for each key order, read it to its end and closed. Nearly half of those that failed at
their deadlines had pairs that came after the loop. After 2,305 failures 1,024 were open, and an idle link refused the application as
`too_many_orders`. They stay for the retention time.

**Cause.** The node [asks for room](clients-share-late-pair-limit.md) only of clients that are still connected.

**Fix.** A closing client gives its answer beforehand, as `last` in an `ack`, for each order that it has read to its end and saved. The node gives those pairs up only when it would have asked, and only if no other client has read the order since.

**Not chosen.** A client that gave the pairs up as it closed would [lose a backlog](deadline-discards-backlog.md) again.

**What is left.** The node keeps that word in memory. Each restart can so leave up to 256 such orders for the retention time, of the 1,024 that an application may have open.

**Tests.** `test_late_pairs_make_room_only_if_their_last_client_has_allowed_it` in tests/virtual/test_slow_readers.py, and `test_a_closing_client_leaves_late_pairs_only_after_a_whole_loop` in tests/client/test_sure_outcomes.py.
