# `sync` confirmed an `ack` that was ignored

**Found by** a reading of the clients' fixes.

**How it showed.** A client acknowledged measured pairs while another was reading the order. `sync` said `ok`, so `close` and `hand_in` called the acknowledgement recorded. If the reader then died, pairs that had been saved were voided.

**Cause.** The node ignores such an `ack`, as it would erase the pairs under their reader, and did not tell `sync`.

**Fix.** `sync` names the link in `behind`, so the client keeps the acknowledgement and can hand it in later. The same goes for the cursor in a `resume`.

**Test.** `test_a_sync_names_the_link_of_an_ack_that_another_reader_keeps_out` in tests/virtual/test_delayed_requests.py.
