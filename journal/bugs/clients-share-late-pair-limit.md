# Late pairs were bounded for each client, and locked their application out

**Found by.** Model-run testing of the fixes to outcomes.

**How it showed.** Ten clients of one application each left a large key order unread past its deadline. All its measured orders
were then refused as `too_many_orders` for the retention time. So they were with one client that acknowledged after its loops.

**Cause.** [Each client](deadline-discards-backlog.md) counted its own late pairs, while the node limits the application. A client
also tried only once to give an order up, and went on counting pairs that had since been resumed and saved.

**Fix.** The node counts, from its records. Every 2 s it sends `crowded` for each ended order beyond an application's newest 256, or
131,072 unsaved pairs. The client gives up the rest of such an order if its loop has ended and all before is saved. The node cannot
do that alone, as it cannot tell an ended loop from a slow save.

**Cost.** An application can be refused for those 2 s. Pairs of a client that has exited are never given up early: they wait for
`resume`, and count towards the limit.

**Test.** `test_all_clients_of_an_application_share_the_room_for_late_pairs` in tests/virtual/test_slow_readers.py, and
`test_late_pairs_are_given_up_for_room_once_all_before_them_are_read_and_saved` in tests/client/test_sure_outcomes.py.
