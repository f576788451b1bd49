# Late pairs of clients that had closed locked their application out

**Found by.** Model-run testing of the clients.

**How it showed.** A program opened a client for each key order, read it to its end and closed. Nearly half of those that failed at
their deadlines had pairs that came after the loop. After 2,305 failures 1,024 were open, and an idle link refused the application as
`too_many_orders`. They stay for the retention time.

**Cause.** The node [asks for room](clients-share-late-pair-limit.md) only of clients that are still connected.

**Fix.** A closing client gives its answer beforehand, as `last` in an `ack`, for each order that it has read to its end and saved. The node gives those pairs up only when it would have asked, and only if no other client has read the order since.

**Not chosen.** A client that gave the pairs up as it closed would [lose a backlog](deadline-discards-backlog.md) again.

**After a restart.** The node kept that word in memory, so four restarts could leave 1,024 such orders. It is now in the record, as `Notes.given_up_by`, which costs every other record one byte.
A first version noted only the seat's generation. But a holder and a later reader count their generations apart, so the holder's word could have passed for the reader's.
`test_nor_do_they_after_their_nodes_restarts` in tests/virtual/test_open_lock_outs.py shows the fix.

**The limit.** The library of 0.4.0 never says `last`. In one run its program has finished with the order, and in the other it has ended before saving, and will resume.
The node gets the same bytes in both, and must keep the pairs in the second. Any bounded node so refuses that application in the end, as 0.4.0's does.

**Tests.** `test_late_pairs_make_room_only_if_their_last_client_has_allowed_it` in tests/virtual/test_slow_readers.py, and `test_a_closing_client_leaves_late_pairs_only_after_a_whole_loop` in tests/client/test_sure_outcomes.py.
