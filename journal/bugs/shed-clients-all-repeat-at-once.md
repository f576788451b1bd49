# After a neighbour's return, a node hung up on clients over and over

**Found by.** A test on real processes.

**How it showed.** One application's 300 clients were dropped about 1,000 times, and most of their orders on a sound link failed for 25 s.

**Cause.** All connections whose requests had been shed were closed together. Their repeats overflowed the limit again.

**Fix.** They are closed one at a time, once the application's waiting requests have drained, with a pause of 0.6 ms for each shed request. A first guess of 0.1 ms closed each only once, but the repeats still filled the application's share of the CPU, and its orders fell to 1 of 40.

**Cost.** The last of 65,000 shed requests is repeated over a minute after the return.

**Test.** `test_shed_clients_repeat_in_turn_so_that_none_is_closed_twice` in tests/virtual/test_shed_requests.py.
